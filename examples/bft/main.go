// Command bft is a small Byzantine fault-tolerant chain on Larkcast's public API. It runs five validators
// on loopback through a short story. docs/chain-guide.md explains it.
package main

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/larkcast/larkcast"
)

func main() {
	dir, err := os.MkdirTemp("", "bft")
	if err != nil {
		log.Fatal(err)
	}
	ledgers, err := story(context.Background(), dir, log.Printf)
	if err := errors.Join(err, os.RemoveAll(dir)); err != nil {
		log.Fatal(err)
	}
	fmt.Println("Every validator has committed at least", len(ledgers[0].Blocks), "blocks.")
}

// member is a validator that the story starts and stops.
type member struct {
	settings Settings
	key      larkcast.Key
	*Validator
	stop func()
}

// story returns the chain of each validator at its end.
func story(ctx context.Context, dir string, say func(string, ...any)) (ledgers []*Ledger, _ error) {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	var cheat, swap atomic.Bool
	members := make([]*member, 5)
	var keys []larkcast.Key
	for i := range members {
		public, private, _ := ed25519.GenerateKey(nil)
		keys = append(keys, larkcast.Key(public))
		// The record belongs with the key, not in a node's folder. A key that outlives its process uses OpenGuard.
		guard, err := larkcast.CreateGuard(filepath.Join(dir, fmt.Sprint(i, ".signed")), private)
		if err != nil {
			return nil, err
		}
		members[i] = &member{key: keys[i], stop: func() {}, settings: Settings{
			Node: larkcast.Config{
				DataDir: filepath.Join(dir, fmt.Sprint(i)), NetworkFile: filepath.Join(dir, "network.toml"),
				Listen: "127.0.0.1:0", NoPortMapping: true,
			},
			Signer: guard,
			Fill: func(b *Block) {
				b.Text = fmt.Sprint("by validator ", i)
				if cheat.CompareAndSwap(true, false) {
					b.Text, b.Parent = "invalid", larkcast.Hash{1}
				}
				if swap.Load() {
					b.Validators = keys[1:]
				}
			},
		}}
		defer func() { members[i].stop() }()
	}
	genesis := keys[:4]
	list, _ := json.Marshal(genesis) // which is TOML too
	file := fmt.Sprintf("name = %q\nconfirmations = 2\nproducers = %s\nvoters = %[2]s\n", networkName, list)
	if err := os.WriteFile(members[0].settings.Node.NetworkFile, []byte(file), 0o600); err != nil {
		return nil, err
	}

	var addresses []string
	start := func(m *member) (err error) {
		m.settings.Genesis, m.settings.Node.Bootstrap = genesis, addresses
		if m.Validator, err = Start(ctx, m.settings); err != nil {
			return err
		}
		addresses = append(addresses, m.node.Addr().String())
		m.settings.Node.Listen = m.node.Addr().String()
		running, end := context.WithCancel(ctx)
		ended := make(chan struct{})
		m.stop = func() { end(); <-ended }
		go func() {
			defer close(ended)
			if err := m.Run(running); running.Err() == nil {
				fail(err)
			}
		}()
		return nil
	}
	// grow waits until some members have all passed the highest of them by eight blocks, two turns for each.
	grow := func(some []*member) error {
		heights := func() (all []int) {
			for _, m := range some {
				all = append(all, len(m.Committed().Blocks))
			}
			return all
		}
		for goal := slices.Max(heights()) + 8; slices.Min(heights()) < goal && ctx.Err() == nil; {
			time.Sleep(10 * time.Millisecond)
		}
		say("  heights %v", heights())
		return context.Cause(ctx)
	}

	for _, scene := range []struct {
		text  string
		begin func() error
		live  []*member
	}{
		{"Four validators take turns.", func() error {
			return errors.Join(start(members[0]), start(members[1]), start(members[2]), start(members[3]))
		}, members[:4]},
		{"A proposal is invalid, so the next round decides its height.", func() error { cheat.Store(true); return nil }, members[:4]},
		{"Validator 3 stops.", func() error { members[3].stop(); return nil }, members[:3]},
		{"It restarts and catches up.", func() error { return start(members[3]) }, members[:4]},
		{"The chain replaces validator 0 with validator 4, which is not running yet.", func() error { swap.Store(true); return nil }, members[:4]},
		{"Validator 4 joins with an empty disk, and follows the chain from genesis.", func() error { return start(members[4]) }, members},
		{"Validator 1 proposes out of turn. The others reject that block, and pass it at its next turn.", func() error { return outOfTurn(ctx, members[1], members[2]) }, members},
		{"Validator 1 stops, so no block is committed without validator 4.", func() error { members[1].stop(); return nil }, members[2:]},
	} {
		say(scene.text)
		if err := scene.begin(); err != nil {
			return nil, err
		}
		if err := grow(scene.live); err != nil {
			return nil, err
		}
	}
	for _, m := range members {
		ledgers = append(ledgers, m.Committed())
	}
	return ledgers, nil
}

// outOfTurn has a member propose in a round that is not its own, and waits until another's stream passes that block as rejected.
func outOfTurn(ctx context.Context, m, other *member) error {
	proposed, err := m.node.SubmitDraft(ctx, larkcast.Draft{Producer: m.key, Label: label(1, 1), Body: []byte("{}")})
	if err != nil {
		return err
	}
	blocks, err := other.node.Follow("")
	var event larkcast.Event
	for err == nil && event.Block.BlockID != proposed.BlockID {
		event, err = blocks.Next(ctx)
	}
	if err == nil && event.Kind != larkcast.EventRejected {
		return fmt.Errorf("a proposal out of turn came as a %s", event.Kind)
	}
	return err
}
