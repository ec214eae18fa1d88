package faults_test

import (
	"flag"
	"fmt"
	"log/slog"
	"slices"
	"strconv"
	"strings"

	"github.com/larkcast/larkcast/internal/core"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/core/mesh/uplink"
	"github.com/larkcast/larkcast/internal/lab/faults"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

var messages = flag.String("messages", "", "with -logs, print what these nodes send and are sent: 3,17 or all")

// logMessages has each sender log the messages that the flag asks for. That changes nothing in the run.
func logMessages(trial *faults.Trial) {
	if *messages == "" {
		return
	}
	chosen := strings.Split(*messages, ",")
	shown := func(node int) bool { return *messages == "all" || slices.Contains(chosen, strconv.Itoa(node)) }
	loggers, nodes, earlier := map[int]*slog.Logger{}, map[ident.Key]int{}, trial.Options.Configure
	trial.Options.Workers = 1
	trial.Options.Configure = func(node int, config *core.Config) {
		if earlier != nil {
			earlier(node, config)
		}
		loggers[node], nodes[ident.KeyOf(config.Key)] = config.Env.Log, node
	}
	trial.Alter(func(node int, to *peer.Peer, m wire.Message) wire.Message {
		if shown(node) || shown(nodes[to.Key]) {
			loggers[node].Debug(strings.TrimPrefix(fmt.Sprintf("%T", m), "*wire."), "to", nodes[to.Key], "bytes", uplink.WireSize(m), "fields", summary(m))
		}
		return m
	})
}

// summary returns a message's fields without the long ones.
func summary(m wire.Message) string {
	switch m := m.(type) {
	case *wire.Chunk:
		return fmt.Sprintf("Block:%v %+v Index:%d", m.Block, m.Fragment, m.Index)
	case *wire.Proofs:
		return fmt.Sprintf("Block:%v %+v", m.Block, m.Fragment)
	case *wire.Shred:
		return fmt.Sprintf("Block:%v Index:%d", m.Block, m.Index)
	case *wire.VoteBatch:
		return fmt.Sprintf("More:%v Answer:%v Votes:%d", m.More, m.Answer, len(m.Votes))
	case *wire.VotePart:
		return fmt.Sprintf("%+v Time:%d Size:%d Index:%d", m.Wrapping, m.Ref.Time, m.Size, m.Index)
	case *wire.Digest:
		return fmt.Sprint("Nonce:", m.Nonce)
	case *wire.Heads:
		return fmt.Sprintf("Nonce:%d Ready:%v %+v", m.Nonce, m.Ready, m.Heads)
	case *wire.Headers:
		var entries []string
		for _, e := range m.Entries {
			entries = append(entries, fmt.Sprintf("{Block:%v Seq:%d AgeMs:%d}", e.Header.Ref(), e.Header.Seq, e.AgeMs))
		}
		return fmt.Sprintf("Producer:%v %v", m.Producer, entries)
	}
	return fmt.Sprintf("%.200s", fmt.Sprintf("%+v", m))
}
