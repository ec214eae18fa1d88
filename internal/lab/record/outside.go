package record

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/scenario"
)

// DeclarePartition adds to a whole record a partition of machines that was made from outside the lab.
// Its text is MACHINES@FROM..TO, with /one-way behind it if only what those machines sent was lost.
// MACHINES is a list such as 0-9,12. A time is Unix seconds, or has a unit and counts from the start
// of measuring.
func (r *Record) DeclarePartition(text string) error {
	f, err := r.parsePartition(text)
	if err != nil {
		return fmt.Errorf("partition %q: %w", text, err)
	}
	r.Outside = append(r.Outside, f)
	return nil
}

func (r *Record) parsePartition(text string) (f plan.Fault, err error) {
	f.Kind = scenario.Partition
	text, f.OneWay = strings.CutSuffix(text, "/one-way")
	list, times, _ := strings.Cut(text, "@")
	first, last, ok := strings.Cut(times, "..")
	if !ok {
		return f, errors.New("write it as MACHINES@FROM..TO, such as 0-9,12@10s..40s")
	}
	from, errFrom := r.parseTime(first)
	to, errTo := r.parseTime(last)
	if err := errors.Join(errFrom, errTo); err != nil {
		return f, err
	} else if to <= from {
		return f, errors.New("it must end after it begins")
	}
	f.At, f.For = from, to-from
	picked, err := parseMachines(list, r.Machines)
	if err != nil {
		return f, err
	}
	for node := range r.Nodes {
		if picked[MachineOf(node, r.Machines)] {
			f.Nodes = append(f.Nodes, node)
		}
	}
	return f, nil
}

func (r *Record) parseTime(text string) (time.Duration, error) {
	const farthest = 30 * 24 * time.Hour
	at, err := time.ParseDuration(text)
	if err != nil {
		at, err = time.ParseDuration(text + "s")
		at = time.Unix(0, int64(at)).Sub(r.Origin)
	}
	if err != nil || at.Abs() > farthest {
		return 0, fmt.Errorf("%q is neither Unix seconds near %d nor a time with a unit, such as 10s", text, r.Origin.Unix())
	}
	return at, nil
}

func parseMachines(list string, machines int) (map[int]bool, error) {
	picked := map[int]bool{}
	for item := range strings.SplitSeq(list, ",") {
		low, high, isRange := strings.Cut(item, "-")
		if !isRange {
			high = low
		}
		first, errFirst := strconv.Atoi(low)
		last, errLast := strconv.Atoi(high)
		if errFirst != nil || errLast != nil || first > last || last >= machines {
			return nil, fmt.Errorf("%q is not one of the run's %d machines, counted from 0, or a range of them", item, machines)
		}
		for i := first; i <= last; i++ {
			picked[i] = true
		}
	}
	return picked, nil
}
