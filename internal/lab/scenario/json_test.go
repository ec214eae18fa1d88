package scenario_test

import (
	"encoding/json"
	"testing"

	"github.com/larkcast/larkcast/internal/lab/scenario"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

func TestEveryNodeReadsAllVotesInARecordWithoutGroups(t *testing.T) {
	for text, want := range map[string]scenario.Votes{
		`{"Rate":500}`:                        {Rate: 500, Groups: wire.GroupCount, Readers: 1},
		`{"Rate":500,"Groups":8,"Readers":0}`: {Rate: 500, Groups: 8},
	} {
		var got scenario.Votes
		if err := json.Unmarshal([]byte(text), &got); err != nil || got != want {
			t.Errorf("%s is read as %+v, %v", text, got, err)
		}
	}
}
