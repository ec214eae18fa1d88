package network

import (
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"strconv"
)

var (
	hostName = regexp.MustCompile(`^\w[\w.-]*$`)
	// numericEnd matches what is no IP address and yet no name, such as 010.0.0.1 or 10.1. The C
	// library would read those as 8.0.0.1 and 10.0.0.1.
	numericEnd = regexp.MustCompile(`(?i)(^|\.)(\d+|0x[0-9a-f]*)\.?$`)
)

// CheckAddress reports whether the address of another node has the form HOST:PORT.
func CheckAddress(address string) error {
	host, port, ok := splitAddress(address)
	if !ok || host == "" || port == 0 {
		return fmt.Errorf("%q is not HOST:PORT: write it like seed.example.org:7400, 192.0.2.1:7400 or [2001:db8::1]:7400", address)
	}
	if ip, _ := netip.ParseAddr(host); ip.Zone() != "" { // nodes pass addresses on, and a zone means nothing to another host
		return fmt.Errorf("%q has a zone: give the node an address that needs none, such as one in fd00::/8", address)
	}
	return nil
}

// CheckListen is CheckAddress for a local address, whose host may be left out and whose port may be 0.
// The port may not be left out: the system would choose one, and nobody would know which.
func CheckListen(address string) error {
	if _, _, ok := splitAddress(address); !ok {
		return fmt.Errorf("%q is not HOST:PORT: write it like 127.0.0.1:7400, or :7400 for every address", address)
	}
	return nil
}

func splitAddress(address string) (host string, port uint64, ok bool) {
	host, portText, splitErr := net.SplitHostPort(address)
	port, portErr := strconv.ParseUint(portText, 10, 16)
	_, ipErr := netip.ParseAddr(host)
	named := hostName.MatchString(host) && !numericEnd.MatchString(host)
	return host, port, splitErr == nil && portErr == nil && (host == "" || ipErr == nil || named)
}
