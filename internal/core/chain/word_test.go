package chain_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain/trust"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// echoKind is a kind of question that only these tests serve.
const echoKind wire.WordKind = 200

// wordWorld has five nodes, of which the last three are listed, and answer with the query and their own index.
func wordWorld(t *testing.T, behindSentry bool) (w *world, asker *node) {
	w = idleWorld(t, 5, 1)
	w.trust(w.nodes[2:]...)
	if asker = w.nodes[0]; behindSentry {
		asker.sentry = w.nodes[1]
		w.walled = func(a, b int) bool { return min(a, b) == 0 && max(a, b) > 1 }
		w.isolate()
	}
	for _, n := range append(w.nodes[1:5:5], asker) {
		n.start()
		n.Trust().Serve(echoKind, func(r trust.Request) { r.Reply(append(bytes.Clone(r.Query), byte(n.index))) })
	}
	w.ready(w.nodes...)
	return w, asker
}

// askAll asks the listed nodes for five seconds at most, and returns their payloads.
func (n *node) askAll(query []byte) map[ident.Key][]byte {
	words, done := map[ident.Key][]byte{}, false
	n.turn(func() {
		n.Trust().Ask(trust.Question{
			Kind: echoKind, Query: query, For: 5 * time.Second,
			Answer: func(word trust.Word) { words[word.Key] = append(words[word.Key], word.Payload...) }, Done: func() { done = true },
		})
	})
	n.world.until(6*time.Second, "the inquiry ends", func() bool { return done })
	return words
}

func TestEveryListedNodeGivesItsWordOnceDespiteLoss(t *testing.T) {
	for _, behindSentry := range []bool{false, true} {
		w, asker := wordWorld(t, behindSentry)
		lost := 0
		w.nodes[3].alter = func(m wire.Message) wire.Message {
			if m.Type() == wire.TypeWord && lost < 2 {
				lost++
				return nil
			}
			return m
		}
		query := w.body(trust.MaxPayload - 1)
		words := asker.askAll(query)
		for _, n := range w.nodes[2:] {
			if !bytes.Equal(words[n.key], append(query, byte(n.index))) || lost != 2 {
				t.Errorf("behind a sentry %v: node %d gave %d bytes after %d losses", behindSentry, n.index, len(words[n.key]), lost)
			}
		}
	}
}

func TestASentryCanNeitherChangeNorReplayAWord(t *testing.T) {
	earlier := map[ident.Key]wire.Word{}
	for name, alter := range map[string]func(wire.Message){
		"another payload": func(m wire.Message) {
			if word, ok := m.(*wire.Word); ok {
				word.Payload = []byte("other")
			}
		},
		"another query": func(m wire.Message) {
			if question, ok := m.(*wire.AskWord); ok {
				question.Query = []byte("other")
			}
		},
		"an earlier answer": func(m wire.Message) {
			if word, ok := m.(*wire.Word); ok {
				word.Payload, word.Sig = earlier[word.Signer].Payload, earlier[word.Signer].Sig
			}
		},
	} {
		w, asker := wordWorld(t, true)
		w.nodes[1].alter = func(m wire.Message) wire.Message {
			if word, ok := m.(*wire.Word); ok {
				earlier[word.Signer] = *word
			}
			return m
		}
		if words := asker.askAll([]byte("same")); len(words) != 3 {
			t.Fatalf("an honest sentry brought %d words", len(words))
		}
		w.nodes[1].alter = func(m wire.Message) wire.Message {
			m, _ = new(wire.Parser).Parse(wire.Append(nil, m))
			alter(m)
			return m
		}
		if words := asker.askAll([]byte("same")); len(words) > 0 || asker.count("drop_word_signature") == 0 {
			t.Errorf("with %s the node took %q", name, words)
		}
	}
}

func TestOnlyAPrivatePeersQuestionsAreRelayed(t *testing.T) {
	w, stranger := wordWorld(t, false)
	stranger.turn(func() {
		stranger.uplink.Send(stranger.peers[1], wire.Control, &wire.AskWord{Signer: w.nodes[2].key, Kind: echoKind})
	})
	w.run(time.Second)
	if w.nodes[1].count("drop_word_not_relayed") != 1 || stranger.count("drop_word_not_awaited") != 0 {
		t.Error("it was relayed")
	}
}

func TestAKeyThatLeavesTheListIsNoLongerAwaited(t *testing.T) {
	w, asker := wordWorld(t, false)
	w.nodes[4].kill()
	var inq *trust.Inquiry
	asker.turn(func() { inq = asker.Trust().Ask(trust.Question{Kind: echoKind, Answer: func(trust.Word) {}}) })
	if w.run(time.Minute); !inq.Open() || len(inq.Awaited()) != 1 {
		t.Fatalf("it awaits %v", inq.Awaited())
	}
	w.trust(w.nodes[2:4]...)
	w.until(time.Second, "the inquiry ends", func() bool { return !inq.Open() })
}
