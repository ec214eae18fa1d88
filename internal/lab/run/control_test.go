package run

import (
	"encoding/json"
	"reflect"
	"testing"

	"github.com/larkcast/larkcast/internal/lab/link"
	"github.com/larkcast/larkcast/internal/lab/scenario"
)

func largeTopology() *link.Topology {
	t := &link.Topology{Seed: 7, Regions: []scenario.Region{{Name: "moon", RTTMs: []float64{20}}}, Cuts: []link.Cut{{Picked: []bool{false, true}}}}
	for i := range 10_000 {
		t.Places = append(t.Places, link.Place{Class: i % 5, Region: i % 7, NAT: i%3 == 0, HardNAT: i%9 == 0, NoUDP: i%99 == 0})
	}
	return t
}

func TestTheTopologyReachesAChildWholeAndShort(t *testing.T) {
	sent := largeTopology()
	text, err := json.Marshal(setup{Topology: packedTopology{sent}})
	if err != nil || len(text) > 10*len(sent.Places) {
		t.Fatalf("%d bytes: %v", len(text), err)
	}
	var got setup
	if err := json.Unmarshal(text, &got); err != nil || !reflect.DeepEqual(got.Topology.Topology, largeTopology()) {
		t.Fatalf("it came changed: %v", err)
	}
}
