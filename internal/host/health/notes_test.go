package health

import (
	"strings"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/core/chain/catchup"
	"github.com/larkcast/larkcast/internal/core/mesh/overlay"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	st "github.com/larkcast/larkcast/internal/storage/store/storetest"
)

func TestEachTroubleGetsItsNoteAndAHealthyNodeNone(t *testing.T) {
	healthy := func() *Report {
		return &Report{
			UptimeSeconds: 100, Overlay: overlay.Status{Contacts: 30}, Drops: map[string]uint64{"kernel_receive": 7},
			UpMbit: 10, DownMbit: 100, QueuedBytes: map[string]uint64{},
			BlockLatency: Histogram{Count: 5, BoundsSeconds: []float64{lateBlock}, Within: []uint64{4}},
		}
	}
	for _, c := range []struct {
		want   string
		why    chain.Reason
		change func(*Report)
	}{
		{"", "", func(*Report) {}}, // old drops and an old late block are no news
		{"no_peers", chain.CutOff, func(s *Report) { s.Overlay.Suspects = 30 }},
		{"catching_up", chain.Behind, func(*Report) {}},
		{"not_ready cannot_save", chain.CannotSave, func(s *Report) { s.Store.Err = store.ErrFull }},
		{"alone", "", func(s *Report) { s.Overlay.Contacts = 0 }},
		{"uplink_limited", "", func(s *Report) { s.UpCeilingMbit = 20 }},
		{"slow_uplink", "", func(s *Report) { s.QueuedBytes["live"] = 2e6 }},
		{"late slow_disk", "", func(s *Report) { s.BlockLatency.Count, s.Driver.WriteTime = 6, 2*time.Second }},
		{"late slow_downlink", "", func(s *Report) {
			s.BlockLatency.Count, s.SavedBlocks, s.SavedBytes, s.DownMbit = 6, 1, 1.5e6, 5
		}},
		{"small_buffer", "", func(s *Report) { s.Drops["kernel_receive"], s.Driver.ReceiveBuffer = 8, 208<<10 }},
		{"small_buffer", "", func(s *Report) { s.Drops["kernel_receive"], s.Driver.ReceiveBuffer = 8, 6<<20 }},
		{"busy_cpu", "", func(s *Report) { s.Drops["kernel_receive"], s.Driver.ReceiveBuffer = 8, 8<<20 }},
		{"late busy_cpu", "", func(s *Report) { s.BlockLatency.Count, s.LagSeconds = 6, 0.09 }},
		{"busy_cpu", "", func(s *Report) { s.Drops["vote_check_queue_full"] = 500 }},
		{"", "", func(s *Report) { s.LagSeconds = 0.02 }},
		{"votes_missed", "", func(s *Report) { s.Drops["vote_never_came"], s.Votes.Delivered = 500, 9000 }},
		{"", "", func(s *Report) { s.Drops["vote_never_came"], s.Votes.Delivered = 500, 90000 }},
		{"votes_unspread", "", func(s *Report) { s.Drops["vote_unacknowledged"] = 1 }},
		{"votes_unspread", "", func(s *Report) { s.Drops["vote_not_spread"] = 1 }},
		{"clock", "", func(s *Report) { s.Drops["vote_outside_window"] = 500 }},
		{"", "", func(s *Report) { s.Drops["vote_outside_window"], s.Votes.Delivered = 500, 9000 }},
	} {
		now := healthy()
		c.change(now)
		var codes []string
		for _, note := range diagnose(now, healthy(), c.why) {
			codes = append(codes, note.Code)
		}
		if got := strings.Join(codes, " "); got != c.want {
			t.Errorf("got %q, want %q", got, c.want)
		}
	}
}

func TestAStartSaysWhatItWaitsFor(t *testing.T) {
	var starting Report
	starting.Chain.Awaited = catchup.AwaitsJudge
	if notes := diagnose(&starting, &starting, chain.Behind); !strings.HasSuffix(notes[0].Text, "Its start waits for its judge of blocks.") {
		t.Error(notes)
	}
}

func TestAStreamThatWaitsForRoomGivesANote(t *testing.T) {
	notes := roomNotes([]*block.Header{{Seq: 7}})
	if len(notes) != 1 || notes[0].Code != "stream_needs_room" || !strings.Contains(notes[0].Text, "block 7") || roomNotes(nil) != nil {
		t.Error(notes)
	}
}

func TestANodeThatIsNotReadyNamesAConsumerAstray(t *testing.T) {
	s, blocks := st.Open(t, memfs.New()), st.Chain(st.Alice, 3)
	st.Save(t, s, 0, blocks[0])
	st.Must(t, s.Consumers.Create("app", st.Marks(blocks[2])))
	st.Must(t, s.Prune(st.Retention))
	n := Node{Store: s}
	if notes := n.positionNotes(false); len(notes) != 1 || notes[0].Code != "consumer_astray" {
		t.Errorf("the notes are %v", notes)
	}
}

// The key may have been removed already, and keeps its room all the same.
func TestAKeyOverItsShareNeedsRoomAndNotRemoval(t *testing.T) {
	notes := limitNotes([]chain.Limited{{Producer: st.Alice, Limit: chain.OverShare}}, nil)
	if len(notes) != 1 || !strings.Contains(notes[0].Text, "raise the limit") || strings.Contains(notes[0].Text, "remove the key") {
		t.Errorf("the notes are %v", notes)
	}
}
