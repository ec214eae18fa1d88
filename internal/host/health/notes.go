package health

import (
	"fmt"
	"strings"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/core/mesh/overlay"
	"github.com/larkcast/larkcast/internal/host/udp"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/judge"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// Note is one finding about a node. docs/operations.md lists the codes.
type Note struct{ Code, Text string }

// The thresholds of the notes, in seconds. They decide nothing else.
const (
	lateBlock = 1.5
	slowWrite = 0.25
	longQueue = 1.0
	longLag   = 0.05
)

// fewVotes is how many stale votes a restart or a stray replay explains.
const fewVotes = 20

// forcing tells how to end the wait for peers.
const forcing = "If the others are gone for good, run `larkcast force-ready`, or POST /v1/ready. " +
	"A network of one node needs the line `confirmations = 0` in its network file."

// Including tells how to make nodes take a removed producer's last blocks.
const Including = "To take it, put the key under [[retired]] in the network file or the members, with the seq, hash and lineage of the last block of each branch. " +
	"If the key was stolen, do that only for a block that you know to be its owner's."

// UnreadyNote says why a node is not ready.
func UnreadyNote(why chain.Reason) Note {
	switch why {
	case chain.NoPeers, chain.CutOff:
		return Note{"no_peers", "No peer answers. Check the bootstrap addresses, that the network file's name is " +
			"the same on every node, and that the firewall lets UDP through. " + forcing}
	case chain.NoQuorum:
		return Note{"no_quorum", "Too few peers are ready and in touch with the network, and most of those that this node needs have not answered. " +
			"They may hold blocks that it lacks, so start or reconnect them. " + forcing}
	case chain.Behind:
		return Note{"catching_up", "The node is fetching the blocks that it missed."}
	default:
		return Note{"not_ready", fmt.Sprintf("The node waits because %s.", why)}
	}
}

// producerNotes names the producers whose blocks the node lacks.
func producerNotes(s *chain.Status) (notes []Note) {
	note := func(keys []ident.Key, code, format string) {
		var names []string
		for _, key := range keys {
			names = append(names, key.String())
		}
		if names != nil {
			notes = append(notes, Note{code, fmt.Sprintf(format, strings.Join(names, ", "))})
		}
	}
	note(s.Lagging, "behind", "The node lacks blocks of %s that most of its peers have held for 10 s.")
	note(s.Spared, "backlog", "The node did not wait for the large backlog of %s to get ready, and is still fetching it.")
	note(s.Unlisted, "producer_unlisted", "Peers carry blocks of %s, which this node does not list as a producer, so it gets none of them. Compare its list with theirs.")
	note(s.Overruled, "producer_sealed", "Most trusted nodes have sealed %s, so this node takes no new block of it, though its own lists have it as a producer.")
	note(s.Departed, "former_unlisted", "Peers hold blocks of %s, which they have removed as a producer and this node has never listed, so it gets none of them. "+
		"If that key was a producer of this network, add it to `former` in the network file or the members.")
	if s.Omitted > 0 {
		notes = append(notes, Note{"trusted_list_full", fmt.Sprintf("This trusted node has no room to tell others of %d removed keys that are sealed or have retained blocks. "+
			"Nodes that do not list those keys get neither their blocks nor their seals. Give every node the same `former` and `retired` entries.", s.Omitted)})
	}
	for _, e := range s.Excluded {
		notes = append(notes, exclusionNote(e))
	}
	for _, last := range s.Evicted {
		notes = append(notes, Note{"blocks_evicted", fmt.Sprintf("A peer knows of blocks of %s up to %d, has removed that key, and holds none of them. "+
			"That producer's streams wait. They go on if a node that has the blocks returns, and get a gap once those would have expired.", last.Producer, last.Seq)})
	}
	for _, h := range s.Unsupplied {
		notes = append(notes, Note{"body_missing", fmt.Sprintf("Peers have rejected block %d of %s, with hash %s, and have only its header. No node in reach has the body, so that producer's stream waits there. "+
			"Bring back the producer or one of its replicas, or give this node the same judge.", h.Seq, h.Producer, h.Hash)})
	}
	for _, h := range s.Capped {
		notes = append(notes, Note{"too_many_versions", fmt.Sprintf("Block %d of %s has as many versions as a node takes. Streams leave out any further one, "+
			"even if it was confirmed, until you read it by its hash. Check where that key is signing.", h.Seq, h.Producer)})
	}
	for _, d := range s.Declined {
		code, did, remedy := "block_rejected", "rejected", "It goes on once an accepted block replaces or follows that one."
		if d.Verdict == judge.NotYet {
			code, did = "block_deferred", "keeps deferring"
			if remedy = "Have the judge accept or reject the block, or its producer replace it."; s.Why == chain.Behind {
				remedy += " `larkcast force-ready` ends a start that waits for it."
			}
		}
		notes = append(notes, Note{code, fmt.Sprintf("The application %s block %d of %s, with hash %s. That producer's stream waits there. %s",
			did, d.Header.Seq, d.Header.Producer, d.Header.Hash, remedy)})
	}
	return notes
}

// diagnose explains a report by itself, and by what has changed since an earlier one.
// why is empty if the node is ready.
func diagnose(s, earlier *Report, why chain.Reason) (notes []Note) {
	note := func(when bool, code, format string, args ...any) {
		if when {
			notes = append(notes, Note{code, fmt.Sprintf(format, args...)})
		}
	}
	dropped := func(cause string) uint64 { return s.Drops[cause] - earlier.Drops[cause] }

	alone := s.Overlay.Contacts == s.Overlay.Suspects
	if why != "" {
		unready := UnreadyNote(why)
		if (unready.Code == "not_ready" || unready.Code == "catching_up") && s.Chain.Awaited != "" {
			unready.Text += fmt.Sprintf(" Its start waits for %s.", s.Chain.Awaited)
		}
		notes = append(notes, unready)
	} else {
		note(alone, "alone", "No other node is in touch, so new blocks stay on this disk until one is.")
		note(s.Chain.InMinority && !alone, "minority", "Most of this node's contacts have fallen silent, and had not said that they would stop. "+
			"It may be on the small side of a partition, and lack the other side's blocks and votes. Check the links to them.")
	}
	note(s.Overlay.Transport == wire.TCP && (why == chain.NoQuorum || why == chain.NoPeers), "tcp_unanswered",
		"Over TCP this node reaches only peers that have that port open. It needs most of the reachable nodes, most of the trusted ones, or sentries.")
	note(s.Store.Err != nil, "cannot_save", "Blocks cannot be saved: %s.", s.Store.Err)
	note(s.Store.Err == nil && why == chain.CannotSave, "cannot_save", "Blocks cannot be saved: the disk does not finish its writes. Check the disk.")

	blocks := s.BlockLatency.Count - earlier.BlockLatency.Count
	late := s.BlockLatency.over(lateBlock) - earlier.BlockLatency.over(lateBlock)
	note(late > 0, "late", "%d of the last %d blocks took over %v s to arrive.", late, blocks, lateBlock)

	received := (s.SavedBytes - earlier.SavedBytes) / max(1, s.SavedBlocks-earlier.SavedBlocks)
	note(late > 0 && secondsAt(received, s.DownMbit) > lateBlock/2, "slow_downlink",
		"One block takes %.1f s of the %.1f Mbit/s downlink. If the link is faster, raise down_mbit.",
		secondsAt(received, s.DownMbit), s.DownMbit)
	queued := secondsAt(s.QueuedBytes["live"]+s.QueuedBytes["votes"], s.UpMbit)
	note(queued > longQueue, "slow_uplink",
		"%.1f s of data waits for the %.1f Mbit/s uplink. Free the link, or raise up_mbit if it is faster.", queued, s.UpMbit)
	note(s.UpCeilingMbit > 0, "uplink_limited",
		"Peers lose what this node sends beyond about %.0f Mbit/s, so it keeps to that. Ask its provider whether UDP is limited, in all or for each flow.", s.UpCeilingMbit)
	note(s.Driver.WriteTime.Seconds() > slowWrite, "slow_disk",
		"A write and its sync take %.2f s, which adds to every block's delay. Use a faster disk.", s.Driver.WriteTime.Seconds())
	overrun, small := dropped("kernel_receive") > 0, s.Driver.ReceiveBuffer > 0 && s.Driver.ReceiveBuffer < 2*udp.DefaultBuffer // Linux reports twice what it granted
	note(overrun && small, "small_buffer",
		"The kernel lately dropped %d packets because the socket's %d KiB buffer was full. Raise net.core.rmem_max to 4194304.",
		dropped("kernel_receive"), s.Driver.ReceiveBuffer>>10)
	shortage := cpuShortage(s.LagSeconds, dropped, overrun && !small)
	note(shortage != "", "busy_cpu",
		"The node is short of CPU: %s. Raise its CPU quota if it has one, or run less on its machine.", shortage)

	stale := dropped("vote_outside_window")
	note(stale > max(fewVotes, s.Votes.Delivered-earlier.Votes.Delivered) && earlier.UptimeSeconds > 0, "clock",
		"Most votes carry a time far from this machine's clock, and are dropped. Set the clock, as with NTP.")
	note(s.Votes.Shedding, "votes_shed", "The network is offered more votes than it carries, so the loudest keys' are refused or shed.")
	note(s.Votes.NoHolder, "no_vote_holder",
		"No peer in reach takes every vote, or has the room to. So this node refuses casts, and misses votes. Let it reach the fastest nodes, or a trusted one.")
	missed := dropped("vote_never_came")
	missed -= min(missed, s.Events["votes_regained"]-earlier.Events["votes_regained"])
	note(missed > max(fewVotes, (s.Votes.Delivered-earlier.Votes.Delivered)/100), "votes_missed",
		"%d recent votes that peers had never reached this node. It was paused or cut off, or its downlink is too slow for them.", missed)
	unspread := dropped("vote_not_spread") + dropped("vote_unacknowledged")
	note(unspread > 0, "votes_unspread",
		"%d of this node's recent votes may have reached nobody: its link slowed or failed while they were on their way out, relays shed them, or its last run ended with them.", unspread)
	return notes
}

// cpuShortage lists the signs that the node is short of CPU, or is empty. overrun says that a socket buffer
// of the full size overflowed.
func cpuShortage(lag float64, dropped func(cause string) uint64, overrun bool) string {
	var signs []string
	if lag > longLag {
		signs = append(signs, fmt.Sprintf("it waits up to %.2f s for a processor", lag))
	}
	unverified := dropped("vote_check_queue_full") + dropped("vote_no_time")
	if unverified > fewVotes {
		signs = append(signs, fmt.Sprintf("it lately dropped %d votes that it had no time to verify", unverified))
	}
	if overrun {
		signs = append(signs, fmt.Sprintf("it lately lost %d packets that it had no time to read", dropped("kernel_receive")))
	}
	return strings.Join(signs, ", and ")
}

func secondsAt(bytes uint64, mbit float64) float64 { return float64(bytes) / wire.Mbit / mbit }

// peerNotes names what keeps the node from joining, or from being dialed.
func peerNotes(s *overlay.Status, name string) (notes []Note) {
	note := func(when bool, code, format string, args ...any) {
		if when {
			notes = append(notes, Note{code, fmt.Sprintf(format, args...)})
		}
	}
	note(len(s.Foreign) > 0, "wrong_network", "The nodes at %v belong to a network of another name, or run another "+
		"protocol version. Compare the network file's name and the release with theirs. This node's name is %s.", s.Foreign, network.Spell(name))
	note(len(s.Outdated) > 0, "outdated_peer", "The nodes at %v are refused, since their release is too old for this one. Upgrade a network "+
		"through release %s: every node must run that before any runs this one.", s.Outdated, wire.OldestRelease)
	note(s.Twin, "duplicate_key", "Another node is running with this node's key, and peers keep only one of the two. "+
		"Stop one, or give it a data folder with a key of its own.")
	note(len(s.Refusing) > 0, "sentry_refuses", "The sentries at %v do not list this node's key in private_peers.", s.Refusing)
	note(s.Proxied, "proxied", "A proxy replaces the addresses of the nodes that call this one, so it cannot tell them "+
		"of each other. Forward the UDP port without source NAT, or add a bootstrap node that is not behind the proxy.")
	note(s.Unreached.IsValid(), "advertise_unreachable", "Other nodes cannot call this one at %v. Check that the port is "+
		"forwarded and that the firewall lets UDP through.", s.Unreached)
	note(s.Transport == wire.TCP && !s.Forced, "no_udp", "UDP is blocked, or too slow for the blocks, so the node works over TCP. It relays nothing, and blocks take "+
		"a little longer. It goes back by itself once UDP works.")
	note(s.Transport != wire.TCP && s.Parted > 0, "no_udp", "UDP is blocked between this node and %d of its peers, so it talks to those over TCP. "+
		"It goes back by itself once UDP works.", s.Parted)
	note(s.Reach == overlay.ReachNAT && s.Transport != wire.TCP, "nat", "The node is behind NAT or a firewall. It works, and has punched a hole to %d "+
		"neighbours. To relay more, forward its UDP port.", s.Punched)
	return notes
}
