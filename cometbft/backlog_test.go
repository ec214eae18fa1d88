package cometbft

import (
	"testing"

	"github.com/larkcast/larkcast"
)

func TestABacklogGoesAsPostsWhileTheNodeStaysABlockBehindAndPlainOnceItIsLevel(t *testing.T) {
	tx := []byte("early")
	view := &poolView{ids: map[txMemory]larkcast.Hash{{&tx[0], len(tx)}: {}}}
	b := backlog{txs: view, waiting: view, mark: asPost}
	for _, step := range []struct {
		height, applied int64
		due, held, post bool
	}{
		{height: 5, applied: 4, held: true},
		{height: 6, applied: 5, due: true, post: true},
		{height: 7, applied: 6, post: true},
		{height: 7, applied: 7, due: true},
		{height: 8, applied: 7},
		{height: 8, applied: 8},
	} {
		due, _ := b.release(step.height, step.applied, false)
		if sent, held, _ := b.admit(tx); (due != nil) != step.due || held != step.held || isPost(sent) != step.post {
			t.Errorf("due %v, held %v and post %v, want %+v", due != nil, held, isPost(sent), step)
		}
	}
}
