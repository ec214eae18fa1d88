package consumer_test

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/storage/consumer"
	"github.com/larkcast/larkcast/internal/storage/position"
	"github.com/larkcast/larkcast/internal/storage/store"
	st "github.com/larkcast/larkcast/internal/storage/store/storetest"
)

const network = "demo"

var chain = st.Chain(st.Alice, 40)

// node holds some of Alice's blocks, and has the consumer "app".
type node struct {
	*testing.T
	held []store.Item
	set  consumer.Set
	// pruned is a number of held that counts as dropped, so that the others keep their serials.
	pruned uint64
	// archived is the number up to which held blocks were fetched from before the node's history.
	archived uint64
}

func newNode(t *testing.T, held ...store.Item) *node {
	return &node{T: t, held: held, set: consumer.Named([]consumer.Record{{Name: "app"}})}
}

func (n *node) Evidence(ident.Key) position.Evidence {
	history := st.History(n.held...)
	for i := range history {
		history[i].Archived = history[i].Seq <= n.archived
	}
	history = slices.DeleteFunc(history, func(b position.Block) bool { return b.Seq == n.pruned })
	return position.Evidence{History: history, Network: position.NetworkOf(network), Reach: uint64(len(chain))}
}

func (*node) Now() time.Duration { return 0 }

func (*node) Holds(ident.Key) bool { return true }

func (*node) Covered(consumer.Proof, uint64) uint64 { return 0 }

func (*node) Knows(producer ident.Key) bool { return producer == st.Alice }

func (n *node) ack(through []position.Mark) consumer.Ack {
	ack, err := n.set.Judge("app", through, n)
	st.Must(n, err)
	n.set.Apply(ack)
	return ack
}

// wantReleased checks the consumer as it is, and as its stored records bring it back.
func (n *node) wantReleased(want uint64) {
	n.Helper()
	text, err := json.Marshal(n.set.Records())
	st.Must(n, err)
	var records []consumer.Record
	st.Must(n, json.Unmarshal(text, &records))
	stored := consumer.Named(records)
	stored.Replay(records, n)
	if now, later := n.set["app"].Released(st.Alice, n), stored["app"].Released(st.Alice, n); now != want || later != want {
		n.Fatalf("the consumer releases up to %d, and after a restart %d, want %d", now, later, want)
	}
}

func TestAConsumerKeepsEachSiblingUntilItHasHadItHoweverManyEndsItForgets(t *testing.T) {
	n := newNode(t, slices.Clone(chain)...)
	const siblings = 3 * position.MaxEnds
	for _, parent := range chain[:siblings] {
		n.held = append(n.held, st.Extend(st.After(parent), "fork", 1)...)
	}
	mark := st.Taken(network, chain...)[0]
	for i := range uint64(siblings) {
		n.ack([]position.Mark{mark})
		n.wantReleased(i + 1)
		r := position.NewReader(mark, st.History(n.held...), new(position.Memory))
		sibling, _ := r.Owed()
		r.Take(sibling, position.NetworkOf(network))
		mark = r.Mark()
	}
	n.ack([]position.Mark{mark})
	n.wantReleased(40)
}

func TestAnEarlierAcknowledgementChangesNothing(t *testing.T) {
	n := newNode(t, slices.Concat(chain[:5], st.Extend(st.After(chain[0]), "fork", 1))...)
	n.ack(st.Taken(network, n.held...))
	for count := range n.held {
		if !n.ack(st.Taken(network, n.held[:count+1]...)).Empty() {
			t.Errorf("the position after %d events moves the consumer", count+1)
		}
	}
	n.wantReleased(5)
}

func TestAFalseAcknowledgementReleasesNothingMoreAndATrueOneReplacesIt(t *testing.T) {
	n := newNode(t, chain[:5]...)
	n.ack(st.Taken(network, chain[:2]...))
	n.ack(st.Taken("another network", chain...))
	n.wantReleased(2)
	if !n.set["app"].Astray(st.Alice, n) || n.set.Trusted("app", st.Alice, n).Seq != 2 {
		t.Error("the false position is trusted")
	}
	if !n.ack(st.Taken(network, chain[:3]...)).Back || n.set["app"].Astray(st.Alice, n) {
		t.Error("the true position does not replace it")
	}
	n.wantReleased(3)
}

func TestPruningTakesNoReleaseBack(t *testing.T) {
	sibling, late := st.Extend(st.After(chain[0]), "fork", 1), st.Extend(st.After(chain[1]), "late", 1)
	n := newNode(t, slices.Concat(chain, sibling)...)
	n.ack(st.Taken(network, n.held...))
	n.wantReleased(40)
	n.pruned = 4 // whose header links the fork to the position
	if got := n.set["app"].Released(st.Alice, n); got != 40 {
		t.Errorf("the consumer releases up to %d", got)
	}
	n.held = append(n.held, late...)
	if got := n.set["app"].Released(st.Alice, n); got != 2 {
		t.Errorf("with an unread sibling of block 3 it releases up to %d", got)
	}
}

// No stream hands over an archived block below a hole, so the consumer would keep it, and all above it, for good.
func TestAConsumerWhoseLastBlockIsLostReleasesArchivedBlocks(t *testing.T) {
	n := newNode(t, slices.Concat(chain[2:3], chain[20:])...)
	n.archived = 3
	n.ack(st.Taken(network, slices.Concat(chain[:39], st.Extend(st.After(chain[38]), "lost", 1), chain[39:])...))
	if !n.set["app"].Astray(st.Alice, n) {
		t.Fatal("the position is trusted")
	}
	n.wantReleased(40)
}
