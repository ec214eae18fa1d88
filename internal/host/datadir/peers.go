package datadir

import (
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"

	"github.com/larkcast/larkcast/internal/storage/durable"
)

// peersMarker is an empty file that tells a lost peers file from a node that has met nobody.
// It is made after the peers file and removed before it, so no crash leaves it alone.
const peersMarker = PeersFile + ".expected"

// ErrMissing means that the peers file was written, and is gone.
var ErrMissing = errors.New("is missing")

// Peers returns the addresses that SavePeers wrote, or none if it wrote none. Readiness takes a
// majority of them, so it returns all or an error, and never those that it could still read.
func Peers(dir string) ([]netip.AddrPort, error) {
	path, marker := filepath.Join(dir, PeersFile), filepath.Join(dir, peersMarker)
	peers, err := readAddresses(path)
	switch {
	case errors.Is(err, fs.ErrNotExist) && !exists(marker):
		return nil, nil
	case errors.Is(err, fs.ErrNotExist):
		return nil, fmt.Errorf("%s %w", path, ErrMissing)
	case err != nil:
		return nil, err
	}
	_ = mark(marker) // earlier releases made none; on a full disk the next start tries again
	return peers, nil
}

// SavePeers replaces the remembered addresses. With none, it removes the file.
func SavePeers(dir string, peers []netip.AddrPort) error {
	path, marker := filepath.Join(dir, PeersFile), filepath.Join(dir, peersMarker)
	if len(peers) == 0 {
		if err := durable.Remove(marker); err != nil {
			return err
		}
		return os.RemoveAll(path)
	}
	if err := writeAddresses(path, peers); err != nil {
		return err
	}
	_ = mark(marker) // the peers are saved, and the next start tries again
	return nil
}

// AddressBook returns the addresses that SaveAddressBook wrote, or none if there is no such file.
func AddressBook(dir string) ([]netip.AddrPort, error) {
	addresses, err := readAddresses(filepath.Join(dir, AddressBookFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return addresses, err
}

// SaveAddressBook replaces the addresses that a node dials when it finds no other peer.
func SaveAddressBook(dir string, addresses []netip.AddrPort) error {
	return writeAddresses(filepath.Join(dir, AddressBookFile), addresses)
}

func readAddresses(path string) ([]netip.AddrPort, error) {
	var addresses []netip.AddrPort
	err := readChecked(path, func(content []byte) error {
		for _, field := range words(content) {
			address, err := netip.ParseAddrPort(field)
			if err != nil {
				return fmt.Errorf("%q is not IP:PORT", field)
			}
			addresses = append(addresses, address)
		}
		if len(addresses) == 0 {
			return errors.New("it has no address")
		}
		return nil
	})
	return addresses, err
}

func writeAddresses(path string, addresses []netip.AddrPort) error {
	var text []byte
	for _, address := range addresses {
		text = append(address.AppendTo(text), '\n')
	}
	return writeChecked(path, text)
}
