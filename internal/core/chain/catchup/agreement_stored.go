package catchup

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// This file is what an Agreement keeps on disk: the facts that shape the lists, the views and the quotes.
// A stored view counts for nothing until its trusted node has answered again.

// The kinds of stored word.
const (
	storedRevision = iota + 1 // the view's query
	storedState               // under its key: when it was told, in Unix seconds as eight bytes, and the state
	storedList                // a quote
	storedPage                // a quote, under the first half of its signature
	storedDate                // of this node's own seals, and their sum, as eight bytes each
)

// viewsRetry is the pause after a write of the views that has failed.
const viewsRetry = 10 * time.Second

func (ag *Agreement) recallFacts() {
	byKey := map[ident.Key][]fact{}
	for _, r := range ag.node.Store.Agreed() {
		byKey[r.Key] = append(byKey[r.Key], fact{Retired: r})
	}
	for key, facts := range byKey {
		ag.setFacts(key, facts)
	}
}

func (ag *Agreement) storeFacts() {
	entries := ag.listed()
	slices.SortStableFunc(entries, network.Retired.Compare)
	ag.node.Store.NoteAgreed(entries)
}

// storeWord leaves out the view of this node's own statement.
func (ag *Agreement) storeWord(v *view, kind uint8, name [32]byte, value []byte) {
	if v.key != ag.node.Self {
		ag.node.Store.NoteWord(store.WordID{Signer: v.key, Kind: kind, Name: name}, value)
	}
}

func (ag *Agreement) storeRevision(v *view) {
	var value []byte
	if v.query != (wire.KeysQuery{}) {
		value = wire.Marshal(&v.query)
	}
	ag.storeWord(v, storedRevision, [32]byte{}, value)
}

// storeState dates the state by the wall clock, since the key's time runs on the trusted node while this one is down.
func (ag *Agreement) storeState(v *view, key ident.Key) {
	var value []byte
	if e, found := v.states[key]; found {
		value = binary.BigEndian.AppendUint64(nil, uint64(ag.node.Env.Wall().Unix()))
		value = append(value, wire.Marshal(new(e.stateAt(ag.node.Now())))[len(key):]...)
	}
	ag.storeWord(v, storedState, key, value)
}

func (ag *Agreement) storeList(v *view) {
	var value []byte
	if v.seals.list != nil {
		value = wire.Marshal(v.seals.list.quote)
	}
	ag.storeWord(v, storedList, [32]byte{}, value)
}

func (ag *Agreement) storePage(v *view, page *signedSeals, kept bool) {
	var value []byte
	if kept {
		value = wire.Marshal(page.quote)
	}
	ag.storeWord(v, storedPage, [32]byte(page.quote.Sig[:]), value)
}

func (ag *Agreement) storeDate() {
	if st := &ag.statement; ag.node.Trust.SelfListed() {
		value := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, st.seals.Date), st.sealsSum)
		ag.node.Store.NoteWord(store.WordID{Signer: ag.node.Self, Kind: storedDate}, value)
	}
}

// recallViews reads the stored words, and removes those of nodes that are no longer listed.
func (ag *Agreement) recallViews() {
	ag.node.Store.EachWord(func(id store.WordID, value []byte) {
		i := slices.IndexFunc(ag.views, func(v *view) bool { return v.key == id.Signer })
		switch {
		case id.Signer == ag.node.Self && id.Kind == storedDate && len(value) == 16:
			ag.statement.seals.Date, ag.statement.sealsSum = binary.BigEndian.Uint64(value), binary.BigEndian.Uint64(value[8:])
		case i < 0 || id.Signer == ag.node.Self || !ag.recallWord(ag.views[i], id, value):
			ag.node.Store.NoteWord(id, nil)
		}
	})
}

// recallWord enters a stored word into its view, and reports whether it could.
func (ag *Agreement) recallWord(v *view, id store.WordID, value []byte) bool {
	var (
		state wire.KeyState
		quote wire.Quote
	)
	switch {
	case id.Kind == storedRevision:
		return wire.Unmarshal(value, &v.query) == nil
	case id.Kind == storedState && len(value) > 8 && wire.Unmarshal(slices.Concat(id.Name[:], value[8:]), &state) == nil:
		age := min(max(0, ag.node.Env.Wall().Sub(time.Unix(int64(binary.BigEndian.Uint64(value)), 0))), time.Duration(state.OpenSeconds)*time.Second)
		v.states[state.Key] = new(entryOf(state, ag.node.Now()-age))
		return true
	case id.Kind != storedList && id.Kind != storedPage || wire.Unmarshal(value, &quote) != nil:
		return false
	}
	switch answer := readSeals(&quote); {
	case answer == nil:
		return false
	case answer.isPage():
		for _, unused := range v.seals.cover(answer.covers, answer, answer.isLater) {
			ag.storePage(v, unused, false)
		}
	default:
		v.seals.list = answer
	}
	return true
}

// saveViews writes what has changed, with a pause between writes. The node can do without that, so a failure is only counted.
func (ag *Agreement) saveViews() {
	if ag.node.Now() < ag.nextSave {
		return
	}
	write := ag.node.Store.UnsavedWords()
	if write == nil {
		return
	}
	var err error
	ag.nextSave = env.Never
	ag.node.StartOnDisk(env.Job{
		Work: env.Write,
		Run:  func() { err = write() },
		Done: func() {
			if ag.nextSave = ag.node.Now() + log.TickEvery/2; err != nil {
				ag.nextSave = ag.node.Now() + viewsRetry
				ag.node.Env.Count("store_upkeep_failed")
			}
		},
	})
}
