package log

import (
	"slices"
	"testing"
)

// reachable returns the phases to which all events but some lead from a phase.
func reachable(from Phase, without ...Event) map[Phase]bool {
	seen := map[Phase]bool{from: true}
	for queue := []Phase{from}; len(queue) > 0; queue = queue[1:] {
		for e := Restarted; e <= DiskFailed; e++ {
			if next, ok := queue[0].Next(e); ok && !seen[next] && !slices.Contains(without, e) {
				seen[next], queue = true, append(queue, next)
			}
		}
	}
	return seen
}

func TestAStartEndsOnlyWithAQuorumOrOnTheOperatorsWord(t *testing.T) {
	for _, needed := range []Event{QuorumAnswered, EnoughHeard, QuorumSaved, Ended} {
		for p := range reachable(Polling, needed, Forced) {
			if !p.Starting() {
				t.Errorf("a start leads to %v without event %d", p, needed)
			}
		}
	}
}

func TestOnlyARestartTakesAPhaseBack(t *testing.T) {
	for from := Polling; from <= Unsaving; from++ {
		for p := range reachable(from, Restarted) {
			if p < from && p.Starting() {
				t.Errorf("%v leads back to %v", from, p)
			}
		}
	}
}

func TestNoPhaseIsADeadEnd(t *testing.T) {
	for from := Polling; from <= Unsaving; from++ {
		if !reachable(from, Restarted, Forced)[Ready] || !reachable(Polling, Forced)[from] {
			t.Errorf("%v is not on a way from polling to ready", from)
		}
	}
}
