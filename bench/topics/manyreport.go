package main

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"
)

// target is the time within which a message should come. It is owed to every node that subscribed before the post, however
// shortly, and stayed for that long. A poster must have lived for that long too.
const target, never = 2 * time.Second, time.Duration(math.MaxInt64)

// lasting tells a message that is lost from one that was only too late for its reader or its poster.
const lasting = 10 * time.Second

func quantiles(delays []time.Duration, qs ...float64) string {
	slices.Sort(delays)
	var texts []string
	for _, q := range qs {
		if i := int(q * float64(len(delays)-1)); len(delays) == 0 || delays[i] == never {
			texts = append(texts, "-")
		} else {
			texts = append(texts, fmt.Sprintf("%.2f", delays[i].Seconds()))
		}
	}
	return strings.Join(texts, "/")
}

func reportDelays(title string, delays []time.Duration) {
	slices.Sort(delays)
	within := func(limit time.Duration) float64 {
		count, _ := slices.BinarySearch(delays, limit)
		return 100 * float64(count) / float64(len(delays))
	}
	fmt.Printf("%-30s %6d owed, %.3f%% came, %.3f%% within 2 s; p50/p99/p99.9 %s s\n", title, len(delays), within(never), within(target), quantiles(delays, 0.5, 0.99, 0.999))
}

func reportMany(all []diary) {
	type reader struct {
		*subscription
		node int
	}
	readers, counts := map[int][]reader{}, map[string]uint64{}
	var firsts []time.Duration
	for i, d := range all {
		for _, s := range d.Subscriptions {
			s.To = cmp.Or(s.To, d.Ended)
			if readers[s.Topic] = append(readers[s.Topic], reader{s, i}); s.From > start && s.First > 0 {
				firsts = append(firsts, s.First-s.From)
			} else if s.From > start && s.To > s.From+drain {
				firsts = append(firsts, never)
			}
		}
		for name, count := range d.Counts {
			if strings.HasPrefix(name, "topic_") || strings.HasPrefix(name, "stream_") || strings.HasPrefix(name, "provider_") {
				counts[name] += count
			}
		}
	}
	delays, refused := map[string][]time.Duration{}, 0
	for i, d := range all {
		for _, p := range d.Posts {
			if p.Refused {
				refused++
			}
			owed := slices.DeleteFunc(slices.Clone(readers[p.Topic]), func(r reader) bool { return r.From > p.At || r.To < p.At })
			kind := "  posted by a reader"
			if !slices.ContainsFunc(owed, func(r reader) bool { return r.node == i }) {
				kind = "  posted by another"
			}
			for _, r := range owed {
				if r.node == i || min(r.To, d.Ended) < p.At+target {
					continue
				}
				took := never
				if came := r.Came[p.ID]; came != 0 {
					took = came - p.At
				}
				titles := []string{"all", kind, phases[min(int((p.At-start) / *duration), len(phases)-1)]}
				if p.At < r.From+target {
					titles = append(titles, "  to a reader of under 2 s")
				}
				if min(r.To, d.Ended) >= p.At+lasting {
					titles = append(titles, "  if both stayed for 10 s")
				}
				for _, title := range titles {
					delays[title] = append(delays[title], took)
				}
			}
		}
	}
	fmt.Println(counts, "refused posts:", refused)
	for i, phase := range phases {
		reportDelays(phase, delays[phase])
		reportCosts(all, i)
	}
	for _, title := range []string{"all", "  posted by a reader", "  posted by another", "  to a reader of under 2 s", "  if both stayed for 10 s"} {
		reportDelays(title, delays[title])
	}
	fmt.Printf("From each of %d subscriptions to its first message: p50/p90/p99 %s s\n", len(firsts), quantiles(firsts, 0.5, 0.9, 0.99))
}

// reportCosts prints a node's mean, and the highest.
func reportCosts(all []diary, phase int) {
	lived := slices.DeleteFunc(slices.Clone(all), func(d diary) bool { return len(d.Costs) <= phase })
	for _, name := range slices.Sorted(maps.Keys(lived[0].Costs[phase])) {
		sum, most := 0.0, 0.0
		for _, d := range lived {
			sum, most = sum+d.Costs[phase][name], max(most, d.Costs[phase][name])
		}
		fmt.Printf("  %.1f (%.0f) %s", sum/float64(len(lived)), most, name)
	}
	fmt.Println()
}
