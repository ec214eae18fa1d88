package larkcast_test

import (
	"testing"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

// Bootstrap nodes that start together all dial each other, so none is a stranger whose call could prove another's reach.
func TestABootstrapNodeIsReachableWithoutAStranger(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		members := nodetest.New(t, 3).Members
		var all []string
		for _, m := range members {
			m.Config.Listen = nodetest.Address(t)
			all = append(all, m.Config.Listen)
		}
		for _, m := range members {
			m.Config.Bootstrap = all
			m.Deaf.Store(true)
			m.Start()
		}
		status := func(m *nodetest.Member) larkcast.Status {
			s, err := m.Status()
			nodetest.Must(t, err)
			return s
		}
		for _, m := range members {
			nodetest.Until(t, "a node has dialed", func() bool { return status(m).Traffic.SentBytes["control"] > 0 })
		}
		for _, m := range members {
			m.Deaf.Store(false)
		}
		for _, m := range members {
			nodetest.Until(t, "a node is reachable", func() bool { return status(m).Peers.Reach == "reachable" })
		}
	})
}
