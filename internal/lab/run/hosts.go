package run

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/larkcast/larkcast/internal/lab/record"
)

// layout deals the nodes over the machines in turn. On each machine the base port is the clock's,
// and the nodes take the ports after it.
type layout struct {
	Hosts    []netip.Addr
	Self     int
	BasePort int
	Nodes    int // in the plan
}

// mine reports whether a node runs on this machine.
func (l layout) mine(node int) bool { return record.MachineOf(node, len(l.Hosts)) == l.Self }

// Address returns where the others reach a node.
func (l layout) Address(node int) netip.AddrPort {
	return netip.AddrPortFrom(l.Hosts[record.MachineOf(node, len(l.Hosts))], uint16(l.BasePort+1+node/len(l.Hosts)))
}

// directory is a layout that can also tell which node has an address.
type directory struct {
	layout
	machines map[netip.Addr]int
}

func newDirectory(l layout) directory {
	d := directory{l, make(map[netip.Addr]int, len(l.Hosts))}
	for i, host := range l.Hosts {
		d.machines[host] = i
	}
	return d
}

// Node undoes Address.
func (d directory) Node(address netip.AddrPort) (int, bool) {
	machine, listed := d.machines[address.Addr()]
	node := (int(address.Port())-d.BasePort-1)*len(d.Hosts) + machine
	return node, listed && node >= 0 && node < d.Nodes
}

// bind returns what to listen on for one of this machine's addresses. A loopback address is bound
// exactly, so that several labs can share a machine; any other may belong to a tunnel or a NAT.
func (l layout) bind(public netip.AddrPort) netip.AddrPort {
	switch {
	case public.Addr().IsLoopback():
		return public
	case public.Addr().Is4():
		return netip.AddrPortFrom(netip.IPv4Unspecified(), public.Port())
	}
	return netip.AddrPortFrom(netip.IPv6Unspecified(), public.Port())
}

// clocks returns the address of every machine's clock.
func (l layout) clocks() []netip.AddrPort {
	all := make([]netip.AddrPort, len(l.Hosts))
	for i, host := range l.Hosts {
		all[i] = netip.AddrPortFrom(host, uint16(l.BasePort))
	}
	return all
}

// ports returns how many ports a machine needs.
func (l layout) ports() int { return 1 + (l.Nodes+len(l.Hosts)-1)/len(l.Hosts) }

// ResolveHosts reads a list of names or addresses, separated by commas or white space, from the
// argument itself or from the file that it names after an @.
func ResolveHosts(ctx context.Context, list string) ([]netip.Addr, error) {
	if path, isFile := strings.CutPrefix(list, "@"); isFile {
		text, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		list = string(text)
	}
	names := strings.FieldsFunc(list, func(r rune) bool { return r == ',' || unicode.IsSpace(r) })
	if len(names) == 0 {
		return nil, errors.New("the list of hosts is empty")
	}
	hosts := make([]netip.Addr, len(names))
	listed := map[netip.Addr]string{}
	for i, name := range names {
		found, err := net.DefaultResolver.LookupNetIP(ctx, "ip", name)
		if err != nil {
			return nil, fmt.Errorf("host %d: %w", i, err)
		}
		hosts[i] = preferred(found)
		if other, twice := listed[hosts[i]]; twice {
			return nil, fmt.Errorf("hosts %q and %q are both %s", other, name, hosts[i])
		}
		if hosts[i].IsLoopback() != hosts[0].IsLoopback() {
			return nil, fmt.Errorf("%q is %s and %q is %s, but other machines cannot reach a loopback address: list addresses",
				names[0], hosts[0], name, hosts[i])
		}
		listed[hosts[i]] = name
	}
	return hosts, nil
}

// preferred picks the address that every machine would pick. A machine's own name often has a
// loopback address beside the real one.
func preferred(found []netip.Addr) netip.Addr {
	best := found[0].Unmap()
	for _, addr := range found[1:] {
		addr = addr.Unmap()
		if better := best.IsLoopback() && !addr.IsLoopback(); better || (addr.IsLoopback() == best.IsLoopback() && addr.Less(best)) {
			best = addr
		}
	}
	return best
}

// ParseStart reads an instant as RFC 3339 or as whole Unix seconds.
func ParseStart(text string) (time.Time, error) {
	if seconds, err := strconv.ParseInt(text, 10, 64); err == nil {
		return time.Unix(seconds, 0), nil
	}
	start, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return start, fmt.Errorf("%q is neither Unix seconds nor a time such as 2030-01-02T15:04:05Z", text)
	}
	return start, nil
}
