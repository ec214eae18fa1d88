package larkcast_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

func TestARejectedBodyStaysOnFewNodesUntilAnApplicationReadsIt(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net := nodetest.New(t, 10)
		producer, judges := net.Members[0], net.Members[1:]
		for _, m := range judges {
			m.Config.Judges.Blocks = func(_ context.Context, blocks []larkcast.Block) (verdicts []larkcast.Verdict, _ error) {
				for _, b := range blocks {
					verdicts = append(verdicts, map[string]larkcast.Verdict{"bad": larkcast.Reject, "": larkcast.Accept}[b.Label])
				}
				return verdicts, nil
			}
		}
		net.Network.Confirmations = 2
		net.Write()
		net.StartAll()
		body := bytes.Repeat([]byte("bad "), 250_000)
		impatient, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := producer.PublishDraft(impatient, larkcast.Draft{Label: "bad", Body: body}); err == nil {
			t.Fatal("a block that all reject is confirmed")
		}
		producer.MustPublish([]byte("good"))
		time.Sleep(time.Minute)
		must(t, producer.Close())

		var bad larkcast.BlockID
		bodiless := slices.DeleteFunc(slices.Clone(judges), func(m *nodetest.Member) bool {
			blocks, err := m.Follow("")
			must(t, err)
			var events [3]larkcast.Event
			for i := range events {
				events[i], err = blocks.Next(nodetest.Context(t))
				must(t, err)
			}
			if events[1].Kind != larkcast.EventRejected || events[1].Block.Size != len(body) || string(events[2].Block.Body) != "good" {
				t.Fatalf("the stream has a %s and a %s", events[1].Kind, events[2].Kind)
			}
			bad = events[1].Block.BlockID
			return events[1].Block.Body != nil
		})
		if keepers := len(judges) - len(bodiless); keepers < 2 || keepers > 3 {
			t.Fatalf("%d nodes have the rejected body", keepers)
		}

		_, _, err := bodiless[0].OpenHeld(bad)
		wantError(t, err, larkcast.ErrNotFound)
		var got larkcast.Block
		nodetest.Until(t, "the body is fetched", func() bool {
			got, err = bodiless[0].Fetch(bad)
			return !errors.Is(err, larkcast.ErrUnavailable)
		})
		if must(t, err); !bytes.Equal(got.Body, body) {
			t.Error("Fetch gives other bytes")
		}

		server := nodetest.Server(t, bodiless[1].Serve())
		nodetest.Until(t, "the body is served", func() bool {
			answer, err := server.Client().Get(fmt.Sprintf("%s/v1/blocks/%s/1?hash=%s", server.URL, bad.Producer, bad.Hash))
			must(t, err)
			defer answer.Body.Close()
			text, err := io.ReadAll(answer.Body)
			if must(t, err); answer.StatusCode != http.StatusServiceUnavailable && !bytes.Equal(text, body) {
				t.Fatalf("the answer is %s", answer.Status)
			}
			return answer.StatusCode == http.StatusOK
		})
	})
}
