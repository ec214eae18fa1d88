package larkcast_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

func wantNote(t *testing.T, members []*nodetest.Member, code string, present bool) {
	t.Helper()
	for i, m := range members {
		status, err := m.Status()
		if must(t, err); hasNote(&status, code) != present {
			t.Errorf("node %d has the notes %v", i, status.Notes)
		}
	}
}

// part has each side's datagrams reach only its own members, until heal is called.
func part(sides ...[]*nodetest.Member) (heal func()) {
	for _, side := range sides {
		var addresses []string
		for _, m := range side {
			addresses = append(addresses, m.Config.Listen)
		}
		for _, m := range side {
			m.SendOnlyTo(addresses...)
		}
	}
	return func() {
		for _, side := range sides {
			for _, m := range side {
				m.SendOnlyTo()
			}
		}
	}
}

func TestNotes_TheSmallSideOfAPartitionSaysSo(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		all := nodetest.New(t, 10).StartAll()
		time.Sleep(20 * time.Second)
		heal := part(all[:3], all[3:])
		time.Sleep(30 * time.Second)
		wantNote(t, all[:3], "minority", true)
		wantNote(t, all[3:], "minority", false)
		heal()
		time.Sleep(time.Minute)
		wantNote(t, all, "minority", false)

		for _, m := range all[3:] {
			must(t, m.Close())
		}
		time.Sleep(30 * time.Second)
		wantNote(t, all[:3], "minority", false)
	})
}

func TestNotes_MostTrustedNodesAreMissedUntilTheyReturn(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net := nodetest.New(t, 8)
		others, trusted := net.Members[:3], net.Members[3:]
		net.Trust(trusted...)
		net.StartAll()
		for _, m := range trusted[1:] {
			must(t, m.Close())
		}
		time.Sleep(time.Minute)
		wantNote(t, others, "trusted_unreachable", true)
		for _, m := range trusted[1:] {
			m.Start()
		}
		time.Sleep(2 * time.Minute)
		wantNote(t, others, "trusted_unreachable", false)
	})
}

func TestStatus_OnlyASealAtAnEndExplainsExcludedBlocks(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		sealed, named bool
		want          int
	}{{true, true, 0}, {true, false, 1}, {false, true, 1}} {
		t.Run(fmt.Sprint(c.sealed, c.named), func(t *testing.T) {
			t.Parallel()
			nodetest.Virtual(t, func(t *testing.T) {
				net := nodetest.New(t, 2)
				net.Network.Confirmations = 0
				net.Write()
				signer, honest := net.StartAll()[0], net.Members[1]
				last := signer.MustPublish([]byte("first"))
				time.Sleep(2 * time.Second)
				end := sealsOf(t, honest, last.Producer)[0]
				if !c.named {
					end = larkcast.Retired{Key: end.Key}
				}
				end.Sealed = c.sealed
				must(t, honest.SetMembers(larkcast.Members{Producers: []larkcast.Key{honest.Key()}, Retired: []larkcast.Retired{end}}))
				signer.MustPublish([]byte("second"))
				awaitNote(t, honest, "block_excluded", true)
				status, err := honest.Status()
				if must(t, err); status.ExcludedKeys != c.want {
					t.Errorf("%d keys count as excluded", status.ExcludedKeys)
				}
			})
		})
	}
}
