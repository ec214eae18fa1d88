package nodetest

import (
	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/proto/network"
)

// Trusted returns the member as KEY@HOST:PORT, for larkcast.Config.Trust.
func (m *Member) Trusted() string {
	m.net.t.Helper()
	key, err := larkcast.Init(m.Config.DataDir)
	Must(m.net.t, err)
	return network.Trusted{Key: key, Address: m.Config.Listen}.String()
}

// Trust writes a network file that lists some members as trusted. Those that are running have yet to reload it.
func (n *Net) Trust(members ...*Member) {
	n.t.Helper()
	var entries []string
	for _, m := range members {
		entries = append(entries, m.Trusted())
	}
	var err error
	n.Network.Trusted, err = network.ParseTrustedList("trusted", entries)
	Must(n.t, err)
	n.Write()
}
