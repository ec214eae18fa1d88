package main

import (
	"bytes"
	"cmp"
	"fmt"
	"log"
	"os/exec"
	"slices"
	"strings"
)

type scene struct {
	name string
	play func(*cluster)
}

// act is a network with a record and a verdict of its own.
type act struct {
	name    string
	nodes   int    // how many namespaces a light act needs; 0 for a heavy one, which has all of -nodes
	release string // the earlier release with which it begins

	// With loaded scenes, all nodes run and everything is recorded. Those scenes come in an order that the seed picks,
	// and the others in the order of these fields. Without, the plain scenes make small networks whose numbers begin
	// again, and are judged by probes alone.
	plain, loaded, last, after []scene
}

// allActs returns the acts of one run. Those of the upgrade are played for each earlier release.
func allActs() []act {
	acts := slices.Concat(fixedActs, mixedActs())
	for i, release := range releases() {
		acts = append(acts,
			act{name: fmt.Sprint("upgrade", i+1), release: release, loaded: []scene{{"upgrade", (*cluster).upgrade}}},
			act{name: fmt.Sprint("folders", i+1), release: release, nodes: 2, plain: []scene{{"folders", (*cluster).oldFolders}}})
	}
	return acts
}

func releases() []string {
	return strings.FieldsFunc(*releasedFlag, func(r rune) bool { return r == ',' })
}

// fixedActs has the longest first.
var fixedActs = []act{
	{name: "crashes", loaded: []scene{
		{"chaos", (*cluster).chaos}, {"witnesses", (*cluster).witnesses}, {"blackout", (*cluster).blackout},
		{"consumer", (*cluster).consumer}, {"damage", (*cluster).damage}, {"full", (*cluster).fullDisks},
	}, after: []scene{{"gap", (*cluster).gap}}},
	{name: "links", loaded: []scene{
		{"partitions", (*cluster).partitions}, {"conflict", (*cluster).conflict}, {"unsent", (*cluster).unsent},
		{"behind", (*cluster).behind}, {"unlisted", (*cluster).unlisted}, {"paused", (*cluster).paused},
	}},
	{name: "storm", loaded: []scene{{"storm", (*cluster).storm}}},
	// With no history to fetch first, an emptied producer is ready soonest.
	{name: "healing", plain: []scene{{"quiet-healing", (*cluster).healing}}, loaded: []scene{{"healing", (*cluster).healing}}},
	{name: "restarts", loaded: []scene{
		{"remnant", (*cluster).remnant}, {"restarts", (*cluster).restarts}, {"joiners", (*cluster).joiners},
	}, last: []scene{{"members", (*cluster).members}}},
	{name: "calm", plain: []scene{{"uploads", (*cluster).measureUploads}}, loaded: []scene{
		{"input", (*cluster).badInput}, {"bursts", (*cluster).bursts}, {"token", (*cluster).token},
	}, last: []scene{{"slow", (*cluster).slowLink}, {"lists", (*cluster).changeLists}}},
	{name: "small", nodes: 8, plain: []scene{
		{"all-lost", (*cluster).allDisksLost}, {"most-lost", (*cluster).mostDisksLost}, {"absent", (*cluster).absent},
		{"visitor", (*cluster).visitor}, {"founder", (*cluster).founder},
	}},
	{name: "numbers", nodes: 13, plain: []scene{
		{"own-damage", (*cluster).ownDamage}, {"stale", (*cluster).staleFirst}, {"pending-fork", (*cluster).pendingFork},
		{"same-ending", (*cluster).sameEnding},
	}},
	{name: "retries", nodes: 6, plain: []scene{
		{"retry", (*cluster).retry}, {"repeated-bytes", (*cluster).repeatedBytes}, {"two-callers", (*cluster).twoCallers},
		{"twins", (*cluster).twins}, {"copied-key", (*cluster).copiedKey},
	}},
	{name: "quorums", nodes: 7, plain: []scene{
		{"kept-peers", (*cluster).keptPeers}, {"silent-founder", (*cluster).silentFounder}, {"sentries", (*cluster).sentries},
	}},
	{name: "history", nodes: 9, plain: []scene{{"checkpoints", (*cluster).falseCheckpoints}, {"removed", (*cluster).removedProducer}}},
	{name: "losses", nodes: 5, plain: []scene{
		{"lost", (*cluster).lostEverywhere}, {"lost-unread", (*cluster).lostUnread}, {"rotten-last", (*cluster).rottenLast},
	}},
	{name: "reports", nodes: 5, plain: []scene{
		{"latency", (*cluster).latency}, {"settings", (*cluster).settings}, {"cut-voter", (*cluster).cutVoter},
	}},
	{name: "loud", nodes: 16, plain: []scene{{"loud-voter", (*cluster).loudVoter}, {"lone-greedy", (*cluster).loneGreedy}}},
	{name: "room", plain: []scene{
		{"greedy", (*cluster).greedy}, {"segment", (*cluster).deletedSegment}, {"no-room", (*cluster).noRoom},
		{"memory", (*cluster).memory}, {"rush", (*cluster).rush},
	}},
	{name: "manual", nodes: 7, plain: []scene{{"examples", (*cluster).examples}, {"programs", (*cluster).programs}}},
	{name: "forks", loaded: []scene{{"forks", (*cluster).deepConflicts}}},
}

func (a act) scenes() []scene { return slices.Concat(a.plain, a.loaded, a.last, a.after) }

// names reports whether a list, separated by commas, has a name. An empty list has all.
func names(list, name string) bool {
	return list == "" || slices.Contains(strings.Split(list, ","), name)
}

// chosenActs returns the acts that the first list names and that have a scene of the second.
func chosenActs(actList, sceneList string) (acts []act) {
	var known []string
	for _, a := range allActs() {
		known = append(known, "act "+a.name)
		for _, s := range a.scenes() {
			known = append(known, "scene "+s.name)
		}
		if names(actList, a.name) && slices.ContainsFunc(a.scenes(), func(s scene) bool { return names(sceneList, s.name) }) {
			acts = append(acts, a)
		}
	}
	for kind, list := range map[string]string{"act ": actList, "scene ": sceneList} {
		for name := range strings.SplitSeq(list, ",") {
			if list != "" && !slices.Contains(known, kind+name) {
				must(fmt.Errorf("there is no %s%s", kind, name))
			}
		}
	}
	if len(acts) == 0 {
		must(fmt.Errorf("the acts %s have none of the scenes %s", actList, sceneList))
	}
	return acts
}

// perform plays the chosen scenes of an act.
func (c *cluster) perform(a act) {
	play := func(scenes []scene, then func()) {
		for _, s := range scenes {
			if names(*onlyFlag, s.name) {
				log.Printf("%.1f s: %s", c.now().Seconds(), s.name)
				s.play(c)
				then()
			}
		}
	}
	if a.release != "" {
		help, err := exec.Command(a.release, "node", "--help").Output()
		must(err)
		c.release, c.ancient = a.release, !bytes.Contains(help, []byte("port-mapping"))
		c.sameWire = bytes.Contains(help, []byte("--transport")) // which came with wire.OldestRelease
	}
	c.build(cmp.Or(a.release, *binaryFlag), cmp.Or(a.nodes, *nodesFlag), a.nodes == 0)
	if a.loaded == nil {
		play(a.plain, func() {})
		return
	}
	c.boot()
	play(a.plain, c.settle)
	stopLoad := c.load()
	pause(c.ctx, 5000) // for some history
	c.rng.Shuffle(len(a.loaded), func(i, j int) { a.loaded[i], a.loaded[j] = a.loaded[j], a.loaded[i] })
	play(slices.Concat(a.loaded, a.last), func() {
		c.settle()
		pause(c.ctx, int(2*voteWindow.Milliseconds())+1000) // so that all nodes owe votes again
	})
	stopLoad()
	log.Printf("%.1f s: replay", c.now().Seconds())
	c.finish()
	play(a.after, func() {})
}
