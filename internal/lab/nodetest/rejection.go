package nodetest

import (
	"testing"

	"github.com/larkcast/larkcast"
)

// NewRejection starts a network in which a producer has had the blocks "bad" and "good" confirmed by a plain relay.
// The judge, which serves its API, rejects the first.
func NewRejection(t testing.TB) (judge, producer *Member) {
	t.Helper()
	net := New(t, 3)
	judge, producer = net.Members[1], net.Members[2]
	judge.Config.JudgeBlock = func(b larkcast.Block) larkcast.Verdict {
		if b.Label == "bad" {
			return larkcast.Reject
		}
		return larkcast.Accept
	}
	net.Network.Confirmations = 1
	net.Write()
	net.StartAll()
	judge.Serve()
	for _, text := range []string{"bad", "good"} {
		_, err := producer.PublishDraft(Context(t), larkcast.Draft{Label: text, Body: []byte(text)})
		Must(t, err)
	}
	return judge, producer
}
