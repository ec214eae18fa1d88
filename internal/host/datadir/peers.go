package datadir

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
)

// Peers returns the addresses that SavePeers wrote, or none if there is no file. Readiness takes a
// majority of them, so it returns all or an error, and never those that it could still read.
func Peers(dir string) ([]netip.AddrPort, error) {
	var peers []netip.AddrPort
	err := readChecked(filepath.Join(dir, PeersFile), func(content []byte) error {
		if !bytes.HasSuffix(content, []byte("\n")) {
			return errors.New("it does not end with a whole line")
		}
		for field := range strings.FieldsSeq(string(content)) {
			address, err := netip.ParseAddrPort(field)
			if err != nil {
				return fmt.Errorf("%q is not IP:PORT", field)
			}
			peers = append(peers, address)
		}
		return nil
	})
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return peers, nil
}

// SavePeers replaces the remembered addresses. With none, it removes the file.
func SavePeers(dir string, peers []netip.AddrPort) error {
	path := filepath.Join(dir, PeersFile)
	if len(peers) == 0 {
		return os.RemoveAll(path)
	}
	var text []byte
	for _, address := range peers {
		text = append(address.AppendTo(text), '\n')
	}
	return writeChecked(path, text)
}
