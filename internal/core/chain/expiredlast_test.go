package chain_test

import (
	"errors"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
)

func TestTheRepeatOfAnExpiredLastBlockIsNotCalledWrong(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 1)
	n, body := w.nodes[0], w.body(100)
	h := w.confirm(n.offer(body, 1))
	if w.run(window + grace + 2*time.Minute); n.holds(h) {
		t.Fatal("the block has not expired")
	}
	w.confirm(n.offer(body, 1))
	n.restart(nil) // it has no record of the confirmation then
	w.ready(n)
	if err := n.answer(body, 1).Err; !errors.Is(err, chain.ErrExpired) {
		t.Errorf("the repeat got %v", err)
	}
	if err := n.answer(w.body(100), 1).Err; !errors.Is(err, chain.ErrSeq) {
		t.Errorf("other bytes got %v", err)
	}
}
