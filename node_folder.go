package larkcast

import (
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"path/filepath"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/bandwidth"
	"github.com/larkcast/larkcast/internal/host/datadir"
	"github.com/larkcast/larkcast/internal/host/health"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/proto/suite"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// folder is what the start found in the data folder's small files. It does not change afterwards.
type folder struct {
	remembered  []netip.AddrPort
	addressBook []netip.AddrPort
	rates       bandwidth.Memory
	bans        map[Key]time.Time
	peersLost   bool          // the peers file is damaged, and the store has no peers
	damage      []health.Note // one for each file that the node goes on without
}

// checkFolder reads the small files whose worth depends on the store, which must be open. It fails
// where going on could give a wrong answer, and otherwise notes what was damaged.
func (n *Node) checkFolder() error {
	dir := n.config.DataDir
	for _, name := range n.store.Stats().DamagedNames {
		n.noteDamage("%s was damaged or missing. The node goes on with what was intact.",
			filepath.Join(dir, datadir.StoreDir, name))
	}

	var err error
	if n.folder.rates, err = datadir.Rates(dir); err != nil {
		n.noteDamage("%v. The node measures its link anew, and writes the file again.", err)
	}
	if n.folder.addressBook, err = datadir.AddressBook(dir); err != nil {
		n.noteDamage("%v. The node goes on without those addresses, and writes the file again.", err)
	}
	if n.folder.bans, err = datadir.Bans(dir, MaxBans); err != nil {
		n.noteDamage("%v. The bans that could be read are in force. Set the others again, which writes the file anew.", err)
	}
	if slices.ContainsFunc(slices.Collect(maps.Values(n.folder.bans)), func(end time.Time) bool { return time.Until(end) > MaxBanTime }) {
		n.noteDamage("%s has a ban that ends in over 30 days. It lasts 30 days, the longest that a ban can.", filepath.Join(dir, datadir.BansFile))
	}
	n.folder.remembered, err = datadir.Peers(dir)
	if errors.Is(err, datadir.ErrMissing) {
		// Removing this file and the store is how a network is begun again, where no peer is ready.
		n.noteDamage("%v. The node goes by the peers in its store, or else by its bootstrap addresses, and writes the file again.", err)
	} else if err != nil {
		n.folder.peersLost = !slices.ContainsFunc(n.store.Peers(), func(p store.Peer) bool { return p.Addr.IsValid() })
		if n.folder.peersLost {
			n.noteDamage("%v, and the store remembers no peers either. Only peers that are ready, or in the same state, can make "+
				"this node ready. It then writes the file again.", err)
		} else {
			n.noteDamage("%v. The node goes by the peers in its store, and writes the file again.", err)
		}
	}

	assumed, err := datadir.Bind(dir, n.network.Name, len(n.store.Producers()) > 0, n.checkSignatures())
	if assumed && err == nil {
		n.noteDamage("%s was missing. The node takes its blocks to be those of the network %q.",
			filepath.Join(dir, datadir.NetworkFile), n.network.Name)
	}
	return err
}

// checkSignatures refuses a store whose blocks were signed for another network, whatever the files beside it say.
func (n *Node) checkSignatures() error {
	var signed []suite.Signed
	for _, h := range n.store.Samples() {
		signed = append(signed, suite.Signed{Key: h.Producer, Message: h.Signed(n.network.Name), Sig: h.Sig})
	}
	if slices.Contains(suite.Real().Verify(signed), false) {
		return fmt.Errorf("it holds blocks of another network than %s: correct name in the network file, or use another data folder, "+
			"or remove %s", network.Spell(n.network.Name), filepath.Join(n.config.DataDir, datadir.StoreDir))
	}
	return nil
}

func (n *Node) noteDamage(format string, args ...any) {
	note := health.Note{Code: "damaged_file", Text: fmt.Sprintf(format, args...)}
	n.folder.damage = append(n.folder.damage, note)
	n.config.Logger.Warn(note.Text, "note", note.Code)
}
