package run

import (
	"bytes"
	"encoding/gob"
	"encoding/json"
	"time"

	"github.com/larkcast/larkcast/internal/lab/link"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/record"
	"github.com/larkcast/larkcast/internal/lab/shaper"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// The hidden subcommands of the lab's own program.
const (
	// NodeCommand calls Serve on its standard input and output.
	NodeCommand = "node"
	// SweepCommand takes --keep-until and a folder, and calls Sweep on its standard input.
	SweepCommand = "sweep"
)

// The lab writes JSON to a child's standard input: one setup, and then settings at every change.
// The child writes reports to its standard output with gob, which is cheaper but would lose the
// difference between a loss of zero and none.

// setup is what stays the same for a child's life.
type setup struct {
	Node             int
	Key              ident.Key
	Layout           layout
	Topology         packedTopology
	Zero             time.Time // of the clock
	Folder           string
	NetworkFile      string
	LogFile          string
	UpMbit, DownMbit float64
	Classic          bool
	Transport        wire.Transport
	SocketBuffer     int
	MaxPacket        int
	Pool             *poolSetup // nil without a [mempool]
	Settings         settings
}

// packedTopology is a topology whose places travel with gob. As JSON, ten thousand take 13 ms of each start.
type packedTopology struct{ *link.Topology }

type topologyParts struct {
	Rest   link.Topology
	Places []byte
}

// MarshalJSON implements json.Marshaler.
func (t packedTopology) MarshalJSON() ([]byte, error) {
	var places bytes.Buffer
	if err := gob.NewEncoder(&places).Encode(t.Places); err != nil {
		return nil, err
	}
	parts := topologyParts{*t.Topology, places.Bytes()}
	parts.Rest.Places = nil
	return json.Marshal(parts)
}

// UnmarshalJSON implements json.Unmarshaler.
func (t *packedTopology) UnmarshalJSON(text []byte) error {
	var parts topologyParts
	if err := json.Unmarshal(text, &parts); err != nil {
		return err
	}
	t.Topology = &parts.Rest
	return gob.NewDecoder(bytes.NewReader(parts.Places)).Decode(&t.Places)
}

// settings is what the lab changes in a running child.
type settings struct {
	State       plan.State
	ClockOffset time.Duration
	// Measuring is true from the start of measuring to the end of the drain.
	Measuring bool
}

// report has one of its fields set.
type report struct {
	Opened   *record.Inventory // its time is on the common clock
	Saved    *saved
	Steps    *record.Steps // its time is on the common clock
	Heard    *record.Heard // its times are on the common clock
	Hint     *record.Hint  // likewise
	Usage    *usage
	Standing *standing
}

type saved struct {
	At     time.Duration // on the common clock
	Header block.Header
}

// usage is what a child did since its last usage. It comes often, because a child may be killed.
type usage struct {
	Measuring bool
	Traffic   link.Counts
	Handed    []handed
	CPU       time.Duration
	// The rest describes the host.
	Shaper shaper.Health
	Syncs  record.Histogram
	Stall  time.Duration // how late this report is
}

type handed struct {
	At    time.Duration // on the common clock
	Block block.Ref
	Depth int
}
