package client

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
	"github.com/larkcast/larkcast/internal/service/httpapi"
)

var must = nodetest.Must

func TestTheClientGetsTheNodesOwnResultsAndErrors(t *testing.T) {
	// In real time, on a real socket.
	m, ctx := nodetest.Running(t, 1)[0], nodetest.Context(t)
	c := Unix(m.Config.DataDir)
	defer c.Close()
	if err := c.Ready(ctx); !errors.Is(err, ErrNoNode) {
		t.Fatal(err)
	}
	m.Serve()

	body := nodetest.Random(100_000)
	id, err := c.Publish(ctx, body, larkcast.NextSeq, time.Minute)
	must(t, err)
	if _, err := c.Publish(ctx, body[1:], id.Seq, time.Minute); !errors.Is(err, larkcast.ErrSequence) {
		t.Fatal(err)
	}
	var fetched bytes.Buffer
	err = c.Follow(ctx, "", func(e httpapi.Event) error {
		if e.Kind == larkcast.EventStart {
			return nil
		}
		return errors.Join(c.Fetch(ctx, e.Block.BlockID, &fetched), context.Canceled)
	})
	if !errors.Is(err, context.Canceled) || !bytes.Equal(fetched.Bytes(), body) {
		t.Fatalf("fetched %d bytes: %v", fetched.Len(), err)
	}
}

func TestAReaderThatStallsHoldsUpNeitherVotesNorBlocks(t *testing.T) {
	nodetest.Virtual(t, func(t *testing.T) {
		net := nodetest.New(t, 1)
		net.Network.Limits.VotesPerSecond = 1e6
		net.Write()
		m := net.StartAll()[0]
		m.Serve()
		c, ctx := clientOf(t, m), nodetest.Context(t)

		const sent = 2000 // of 1 KB: far more than the socket between them holds
		reading, stop := context.WithCancel(ctx)
		got := 0
		err := c.Votes(reading, VoteQuery{}, func() {
			_, err := c.Cast(ctx, larkcast.Ballot{Votes: slices.Repeat([][]byte{make([]byte, larkcast.MaxVoteSize)}, sent)})
			must(t, err)
			m.MustPublish([]byte("block"))
		}, func(v larkcast.Vote) {
			if got++; got == sent || v.Voter != m.Key() || len(v.Data) != larkcast.MaxVoteSize {
				stop()
			}
		}, nil)
		if got != sent || !errors.Is(err, context.Canceled) {
			t.Fatalf("got %d of %d votes: %v", got, sent, err)
		}
	})
}

func TestLargeVotesPassThroughTheAPIUpToTheLimit(t *testing.T) {
	nodetest.Virtual(t, func(t *testing.T) {
		net := nodetest.New(t, 1)
		net.Network.MaxVoteBytes = larkcast.MaxLargeVoteSize
		net.Write()
		m := net.StartAll()[0]
		m.Serve()
		c, ctx, data := clientOf(t, m), nodetest.Context(t), nodetest.Random(larkcast.MaxLargeVoteSize+1)
		if _, err := c.Cast(ctx, larkcast.Ballot{Votes: [][]byte{data}}); !errors.Is(err, larkcast.ErrTooLarge) || !strings.Contains(err.Error(), "max_vote_bytes") {
			t.Errorf("one byte over: %v", err)
		}
		for _, signed := range []bool{false, true} {
			reading, stop := context.WithCancel(ctx)
			_ = c.Votes(reading, VoteQuery{Signed: signed}, func() {
				_, err := c.Cast(ctx, larkcast.Ballot{Votes: [][]byte{data[1:]}})
				must(t, err)
			}, func(v larkcast.Vote) {
				if stop(); !bytes.Equal(v.Data, data[1:]) {
					t.Errorf("got %d other bytes", len(v.Data))
				}
			}, nil)
			if reading.Err() == nil || ctx.Err() != nil {
				t.Error("no vote came")
			}
			stop()
		}
	})
}

func eventsIn(text string) (events []string) {
	_ = readEvents(strings.NewReader(text), func(name string, data []byte) error { // always ErrEnded
		events = append(events, fmt.Sprintf("%s %s", name, data))
		return nil
	})
	return events
}

const sample = "event: block\nid: c1\ndata: {\"seq\": 1}\n\n:\n\nevent: gap\ndata: {}\n\n"

func TestEventsAreReadPastHeartbeats(t *testing.T) {
	if got := eventsIn(sample); !slices.Equal(got, []string{`block {"seq": 1}`, "gap {}"}) {
		t.Fatalf("%q", got)
	}
}

// A stream that a crash cuts anywhere yields whole events or none.
func FuzzACutStream(f *testing.F) {
	for cut := range uint(len(sample)) {
		f.Add(sample, cut)
	}
	f.Fuzz(func(t *testing.T, text string, cut uint) {
		text = strings.ReplaceAll(text, "\r", "") // the node writes none
		whole, part := eventsIn(text), eventsIn(text[:min(cut, uint(len(text)))])
		if len(part) > len(whole) || !slices.Equal(part, whole[:len(part)]) {
			t.Fatalf("%q is not the beginning of %q", part, whole)
		}
	})
}

func FuzzVoteEvent(f *testing.F) {
	f.Add([]byte("aye"), []byte(`{"voter":"00","data":"`))
	f.Fuzz(func(t *testing.T, data, garbage []byte) {
		var got larkcast.Vote
		var parser voteParser
		_ = parser.parse(garbage, &got) // must not panic
		want := larkcast.Vote{Voter: sha256.Sum256(data), Data: append([]byte{0}, data...), Time: time.UnixMicro(int64(len(garbage))).UTC(), Late: len(data)%2 == 1}
		event, _ := json.Marshal(want)
		err := parser.parse(event, &got)
		if err != nil || got.Voter != want.Voter || !slices.Equal(got.Data, want.Data) || !got.Time.Equal(want.Time) || got.Late != want.Late {
			t.Fatalf("%s gave %+v, %v", event, got, err)
		}
	})
}
