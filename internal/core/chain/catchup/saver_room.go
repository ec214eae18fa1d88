package catchup

import (
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// CheckRoom finds out whether one of the node's own blocks would fit. A refusal counts as a failed save.
func (sv *Saver) CheckRoom(item store.Item, done func(error)) {
	var err error
	now := sv.node.Now()
	sv.node.StartOnDisk(env.Job{
		Work: env.Read,
		Run:  func() { err = sv.node.Store.CheckRoom(item, now) },
		Done: func() {
			if err != nil {
				sv.noteRefusal(item.Header, err)
				sv.noteOwnSave(item.Header, err)
			}
			done(err)
		},
	})
}
