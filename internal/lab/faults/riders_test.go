package faults_test

import (
	"fmt"
	"net/netip"
	"os"
	"strconv"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/check"
	"github.com/larkcast/larkcast/internal/lab/faults"
	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/scenario"
	"github.com/larkcast/larkcast/internal/lab/sim"
)

// riders has sixty hostile nodes that relay nothing join 14 honest ones, from 59 subnets, or behind NAT from 60.
func riders(subnets int, seed uint64) *siege {
	const honest = 14
	sc := reference(honest, 120*time.Second)
	sc.Seed = seed
	sc.Blocks.Size, sc.Blocks.Producers = scenario.Sizes{Min: 500_000, Max: 500_000}, 2
	s := &siege{Trial: faults.Trial{Plan: must(plan.New(sc)), Options: sim.Options{Workers: 1}}, honest: honest, wave: 60, every: time.Second}
	s.attack(0, 0, endlessly)
	for i := honest; i < len(s.Plan.Nodes); i++ {
		s.Plan.Nodes[i].NAT = subnets == 60
	}
	s.Options.Address = func(node int) netip.AddrPort {
		subnet, host := subnets+node, 1
		if hostile := node - honest; hostile >= 0 {
			subnet, host = hostile%subnets, 1+hostile/subnets
		}
		return netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 18, byte(subnet), byte(host)}), 7400)
	}
	return s
}

// Each of them is pushed a copy.
func TestMembersThatRelayNothingDoNotRaiseTheRunsMean(t *testing.T) {
	t.Parallel()
	longtest.Only(t)
	for _, subnets := range []int{59, 60} {
		t.Run(fmt.Sprint(subnets), func(t *testing.T) {
			t.Parallel()
			knownbug.Expect(t, "run_mean")
			o := riders(subnets, 1).endure(t, 4)
			t.Logf("the run's mean is %.2f", o.Upload.RunMean)
		})
	}
}

// The push leaves the honest nodes behind NAT short, and an even share of the budget for repair does not make that up.
func TestMembersThatRelayNothingDoNotStarveThoseThatWork(t *testing.T) {
	if !longtest.Huge() && os.Getenv(knownbug.Show) == "" {
		t.Skip("needs -huge")
	}
	// The idle members take the first copies of a block from its only holder.
	starved := func(r check.Rule) bool {
		return isSlow(r) || r == check.Lacking || r == check.PublishRefused || r == check.ConfirmedLate
	}
	someFail(t, []string{"1", "2", "3", "4", "5", "6"}, starved, func(t *testing.T, seed string) []check.Violation {
		return riders(59, must(strconv.ParseUint(seed, 10, 64))).endure(t, 0).Breaking(2)
	})
}
