package sim

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/record"
	"github.com/larkcast/larkcast/internal/lab/scenario"
)

// everyKey has a place for each key, and no event.
const everyKey = `
seed = 1
nodes = 10
warmup = "1s"
duration = "4s"
drain = "2s"
beta = 3
blocks = {size = 100000, interval = "1s", producers = 2, producer_link = "near", skew = 0}
votes = {rate = 10, size = 64, voters = 0.5, skew = 0.5, spread = "0s", wait = false, groups = 8, readers = 0.5, groups_read = 1}
churn = {per_hour = 0}
link = [
	{name = "near", share = 0.5, up_mbit = 200, down_mbit = 200},
	{name = "far", share = 0.50, up_mbit = 20, down_mbit = 5, access_ms = 5, jitter_ms = 1, loss = 0.02, loss_burst = 1, queue_ms = 0, nat = 0.6, nat_hard = 0, declared = 9, undeclared = 0, mtu = 1500},
]
region = [{name = "east", share = 0.6, rtt_ms = [10, 40]}, {name = "west", share = 0.4, rtt_ms = [40, 10]}]
event = []
`

// traces returns what the nodes did in a scenario, without what was done to them.
func traces(t *testing.T, text string) []*record.Node {
	s, err := scenario.Parse("keys", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	nodes := must(Run(t.Context(), must(plan.New(s)), Options{Workers: 1})).Record.Nodes
	for _, n := range nodes {
		n.History = nil
	}
	return nodes
}

// A key that is read and then ignored would pass every other test. What each means is tested in the
// packages plan and link.
func TestEveryKeyAndEventOfAScenarioChangesTheRun(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	type pair struct{ one, other string }
	varies := func(text, from, to string) pair { return pair{text, strings.Replace(text, from, to, 1)} }
	edit := func(from, to string) pair { return varies(everyKey, from, to) }
	with := func(event string) string {
		return strings.Replace(everyKey, "event = []", "event = [{"+event+"}]", 1)
	}
	does := func(event string) pair { return pair{everyKey, with(`at = "1s", ` + event)} }
	adds := func(event, key string) pair {
		return pair{with(`at = "1s", ` + event), with(`at = "1s", ` + event + ", " + key)}
	}
	const shared = everyKey + `shared_link = {nodes = 5, mbit = 30, packets = 9000, queue = "1s"}`
	const inbound = everyKey + `shared_link = {nodes = 5, mbit_in = 30, packets_in = 9000, queue = "1s"}`
	const mempool = everyKey + `mempool = {tx_size = 400, private = 0, miss = 0, cold = 0, surprise = 0}`
	const kill, degrade = `do = "kill", share = 1`, `do = "degrade", share = 0.5, up_mbit = 150`
	const mute = `do = "mute", share = 0.7`
	cases := map[string]pair{
		"seed": edit("seed = 1", "seed = 2"), "nodes": edit("nodes = 10", "nodes = 11"), "beta": edit("beta = 3", "beta = 1"),
		"warmup": edit(`"1s"`, `"2s"`), "duration": edit(`"4s"`, `"5s"`), "drain": edit(`"2s"`, `"3s"`),
		"header_version": edit("beta = 3", "beta = 3\nheader_version = 2"),
		"trusted":        edit("beta = 3", "beta = 3\ntrusted = 3"),

		"blocks.size":          edit("100000", "[1, 100000]"),
		"blocks.interval":      edit(`interval = "1s"`, `interval = "2s"`),
		"blocks.producers":     edit("producers = 2", "producers = 1"),
		"blocks.producer_link": edit(`link = "near"`, `link = "far"`),
		"blocks.skew":          edit("skew = 0}", "skew = 9}"),
		"blocks.build":         edit("skew = 0}", `skew = 0, build = "1s"}`),
		"blocks.surge_for":     edit("skew = 0}", `skew = 0, surge_for = "1s"}`),
		"blocks.surge_at":      varies(edit("skew = 0}", `skew = 0, surge_at = "0s", surge_for = "1s"}`).other, `surge_at = "0s"`, `surge_at = "1s"`),
		"votes.rate":           edit("rate = 10", "rate = 20"),
		"votes.size":           edit("size = 64", "size = 65"),
		"votes.voters":         edit("voters = 0.5", "voters = 0.2"),
		"votes.skew":           edit("skew = 0.5", "skew = 9"),
		"votes.wait":           edit("wait = false", "wait = true"),
		"votes.groups":         edit("groups = 8", "groups = 4"),
		"votes.readers":        edit("readers = 0.5", "readers = 1"),
		"votes.groups_read":    edit("groups_read = 1", "groups_read = 2"),
		"votes.spread":         edit(`"0s"`, `"100ms"`),
		"churn.per_hour":       edit("per_hour = 0", "per_hour = 500"),
		"rounds.size":          {everyKey + "rounds = {voters = 0.5}", everyKey + "rounds = {voters = 0.5, size = 3400}"},
		"rounds.voters":        {everyKey, everyKey + "rounds = {voters = 0.5}"},
		"mempool.tx_size":      varies(mempool, "tx_size = 400", "tx_size = [100, 300]"),
		"mempool.private":      varies(mempool, "private = 0", "private = 0.5"),
		"mempool.miss":         varies(mempool, "miss = 0", "miss = [0, 0.9]"),
		"mempool.cold":         varies(mempool, "cold = 0", "cold = 0.5"),
		"mempool.surprise":     varies(mempool, "surprise = 0", "surprise = 1"),
		"shared_link.nodes":    varies(shared, "nodes = 5", "nodes = 2"),
		"shared_link.mbit":     varies(shared, "mbit = 30", "mbit = 10"),
		"shared_link.packets":  varies(shared, "packets = 9000", "packets = 900"),
		"shared_link.queue":    varies(shared, `queue = "1s"`, `queue = "1ms"`),

		"shared_link.mbit_in":    varies(inbound, "mbit_in = 30", "mbit_in = 10"),
		"shared_link.packets_in": varies(inbound, "packets_in = 9000", "packets_in = 900"),

		"link.share":      {everyKey, strings.NewReplacer("share = 0.50", "share = 0.3", "share = 0.5,", "share = 0.7,").Replace(everyKey)},
		"link.up_mbit":    edit("up_mbit = 20,", "up_mbit = 10,"),
		"link.down_mbit":  edit("down_mbit = 5", "down_mbit = 6"),
		"link.access_ms":  edit("access_ms = 5", "access_ms = 6"),
		"link.jitter_ms":  edit("jitter_ms = 1", "jitter_ms = 2"),
		"link.loss":       edit("loss = 0.02", "loss = 0"),
		"link.loss_burst": edit("loss_burst = 1", "loss_burst = 4"),
		"link.queue_ms":   edit("queue_ms = 0", "queue_ms = 900"),
		"link.nat":        edit("nat = 0.6", "nat = 0"),
		"link.no_udp":     edit("nat_hard = 0", "nat_hard = 0, no_udp = 0.5"),
		"link.nat_hard":   edit("nat_hard = 0", "nat_hard = 1"),
		"link.declared":   edit("declared = 9", "declared = 0.5"),
		"link.undeclared": edit("undeclared = 0", "undeclared = 1"),
		"link.mtu":        edit("mtu = 1500", "mtu = 1000"),
		"region.share":    {everyKey, strings.NewReplacer("share = 0.6", "share = 0.9", "share = 0.4", "share = 0.1").Replace(everyKey)},
		"region.rtt_ms":   edit("[10, 40]", "[20, 40]"),

		"event.at":        {with(`at = "1s", ` + kill), with(`at = "2s", ` + kill)},
		"event.share":     {with(`at = "1s", ` + kill), with(`at = "1s", do = "kill", share = 0.1`)},
		"event.for":       adds(kill, `for = "1s"`),
		"event.link":      adds(kill, `link = "far"`),
		"event.region":    adds(kill, `region = "west"`),
		"event.prefix":    adds(kill, `prefix = "1"`),
		"event.role":      adds(kill, `role = "bootstrap"`),
		"event.machines":  adds(kill, `machines = { first = 0, last = 0, of = 2 }`),
		"event.disk":      adds(kill+`, for = "1s"`, `disk = "empty"`),
		"event.one_way":   adds(`do = "partition", share = 0.3`, "one_way = true"),
		"event.up_mbit":   does(`do = "degrade", share = 0.5, up_mbit = 1`),
		"event.down_mbit": adds(degrade, "down_mbit = 1"),
		"event.no_udp":    adds(degrade, "no_udp = true"),
		"event.loss":      adds(degrade, "loss = 0.1"),
		"event.fsync_ms":  does(`do = "slow_disk", share = 0.5, fsync_ms = 50`),
		"event.rate":      does(`do = "votes", rate = 20`),

		"event.stripes":    adds(mute, "stripes = 0.5"),
		"event.blocks":     adds(mute, "blocks = 0.5"),
		"event.complains":  adds(mute, "complains = true"),
		"event.claim_mbit": adds(mute, "claim_mbit = 1000"),
		"event.claim_lag":  adds(mute, `claim_lag = "most"`),
		"event.covers":     adds(mute, "covers = true"),
	}
	// Only a network of several neighbourhoods has inquiries.
	large := strings.NewReplacer("nodes = 10", "nodes = 80", "size = 100000", "size = 300000", "rate = 10", "rate = 0")
	accuses := adds(`do = "mute", share = 0.4`, "accuses = true")
	cases["event.accuses"] = pair{large.Replace(accuses.one), large.Replace(accuses.other)}
	for _, kind := range []string{"kill", "power_loss", "pause", "partition", "join", "mute", "corrupt"} {
		cases["event.do="+kind] = does(`do = "` + kind + `", share = 0.5`)
	}
	for table, form := range map[string]string{"link.": "%s", "link.down.": "down = {%s}"} {
		limited := func(keys string) string { return edit("mtu = 1500", "mtu = 1500, "+fmt.Sprintf(form, keys)).other }
		for _, kind := range []string{"policer", "flow"} {
			text := limited(kind + "_pps = 30, " + kind + "_burst = 7")
			cases[table+kind+"_pps"] = varies(text, "_pps = 30", "_pps = 300")
			cases[table+kind+"_burst"] = varies(text, "_burst = 7", "_burst = 70")
		}
		cases[table+"policer_bar_ms"] = varies(limited("policer_pps = 30, policer_burst = 7, policer_bar_ms = 0"), "bar_ms = 0", "bar_ms = 200")
		bucket := limited("bucket_mbit = 1, bucket_bytes = 2000, bucket_drops = false")
		cases[table+"bucket_mbit"] = varies(bucket, "bucket_mbit = 1", "bucket_mbit = 2")
		cases[table+"bucket_bytes"] = varies(bucket, "bucket_bytes = 2000", "bucket_bytes = 20000")
		cases[table+"bucket_drops"] = varies(bucket, "bucket_drops = false", "bucket_drops = true")
	}
	tables := map[string]any{
		"": scenario.Scenario{}, "blocks.": scenario.Blocks{}, "votes.": scenario.Votes{}, "churn.": scenario.Churn{},
		"link.": scenario.Link{}, "region.": scenario.Region{}, "event.": scenario.Event{},
		"mempool.": scenario.Mempool{}, "rounds.": scenario.Rounds{}, "shared_link.": scenario.SharedLink{}, "link.down.": scenario.Limits{},
	}
	for table, shape := range tables {
		for _, field := range reflect.VisibleFields(reflect.TypeOf(shape)) {
			key := field.Tag.Get("toml")
			// measured_speeds needs an option of the simulator, and has a test of its own.
			if _, tried := cases[table+key]; !tried && !field.Anonymous && tables[table+key+"."] == nil && !slices.Contains([]string{"-", "name", "do", "measured_speeds"}, key) {
				t.Errorf("%s%s has no case", table, key)
			}
		}
	}
	plain := traces(t, everyKey)
	if !reflect.DeepEqual(plain, traces(t, everyKey)) {
		t.Fatal("two runs of one scenario differ")
	}
	for key, c := range cases {
		t.Run(key, func(t *testing.T) {
			t.Parallel()
			one := plain
			if c.one != everyKey {
				one = traces(t, c.one)
			}
			if reflect.DeepEqual(one, traces(t, c.other)) {
				t.Errorf("%s changes nothing", key)
			}
		})
	}
}
