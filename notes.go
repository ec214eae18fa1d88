package larkcast

import (
	"fmt"
	"slices"
	"strings"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/host/udp"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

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

// including tells how to make nodes take a removed producer's last blocks.
const including = "To take it, put the key under [[retired]] in the network file, with the seq and hash of its last block."

// unreadyNote says why a node is not ready.
func unreadyNote(why chain.Reason) Note {
	switch why {
	case chain.NoPeers, chain.CutOff:
		return Note{"no_peers", "No peer answers. Check the bootstrap addresses, that the network file's name is " +
			"the same on every node, and that the firewall lets UDP through. " + forcing}
	case chain.NoQuorum:
		return Note{"no_quorum", "Too few peers are ready, and most of those that this node needs have not answered. " +
			"They may hold blocks that it lacks, so start or reconnect them. " + forcing}
	case chain.Behind:
		return Note{"catching_up", "The node is fetching the blocks that it missed."}
	default:
		return Note{"not_ready", fmt.Sprintf("The node waits because %s.", why)}
	}
}

// producerNotes names the producers whose blocks the node lacks.
func producerNotes(s *chain.Status) (notes []Note) {
	note := func(keys []Key, code, format string) {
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
	for _, e := range s.Excluded {
		notes = append(notes, Note{"block_excluded", fmt.Sprintf("A peer holds block %d of %s, with hash %s, and it may have been confirmed. "+
			"That key is no longer a producer here, and the node takes none of its blocks after %d. %s", e.Header.Seq, e.Header.Producer, e.Header.Hash, e.After, including)})
	}
	for _, d := range s.Declined {
		code, did := "block_rejected", "rejected"
		if d.Verdict == NotYet {
			code, did = "block_deferred", "keeps deferring"
		}
		notes = append(notes, Note{code, fmt.Sprintf("The application %s block %d of %s, with hash %s. That producer's stream waits there.",
			did, d.Header.Seq, d.Header.Producer, d.Header.Hash)})
	}
	return notes
}

// diagnose explains a status by itself, and by what has changed since an earlier one.
// why is empty if the node is ready.
func diagnose(s, earlier *Status, why chain.Reason) []Note {
	notes := []Note{}
	note := func(when bool, code, format string, args ...any) {
		if when {
			notes = append(notes, Note{code, fmt.Sprintf(format, args...)})
		}
	}
	dropped := func(cause string) uint64 { return s.Drops[cause] - earlier.Drops[cause] }

	alone := s.Peers.Contacts == s.Peers.Silent
	if why != "" {
		notes = append(notes, unreadyNote(why))
	} else {
		note(alone, "alone", "No other node is in touch, so new blocks stay on this disk until one is.")
	}
	note(s.Disk.Error != "", "cannot_save", "Blocks cannot be saved: %s.", s.Disk.Error)

	blocks := s.BlockLatency.Count - earlier.BlockLatency.Count
	late := s.BlockLatency.over(lateBlock) - earlier.BlockLatency.over(lateBlock)
	note(late > 0, "late", "%d of the last %d blocks took over %v s to arrive.", late, blocks, lateBlock)

	t := &s.Traffic
	received := (s.Disk.SavedBytes - earlier.Disk.SavedBytes) / max(1, s.Disk.SavedBlocks-earlier.Disk.SavedBlocks)
	note(late > 0 && secondsAt(received, t.DownMbit) > lateBlock/2, "slow_downlink",
		"One block takes %.1f s of the %.1f Mbit/s downlink. If the link is faster, raise down_mbit.",
		secondsAt(received, t.DownMbit), t.DownMbit)
	queued := secondsAt(t.QueuedBytes["live"]+t.QueuedBytes["votes"], t.UpMbit)
	note(queued > longQueue, "slow_uplink",
		"%.1f s of data waits for the %.1f Mbit/s uplink. Free the link, or raise up_mbit if it is faster.", queued, t.UpMbit)
	note(s.Disk.WriteSeconds > slowWrite, "slow_disk",
		"A write and its sync take %.2f s, which adds to every block's delay. Use a faster disk.", s.Disk.WriteSeconds)
	overrun, small := dropped("kernel_receive") > 0, t.SocketBuffer > 0 && t.SocketBuffer < 2*udp.DefaultBuffer // Linux reports twice what it granted
	note(overrun && small, "small_buffer",
		"The kernel lately dropped %d packets because the socket's %d KiB buffer was full. Raise net.core.rmem_max to 4194304.",
		dropped("kernel_receive"), t.SocketBuffer>>10)
	shortage := cpuShortage(s.LagSeconds, dropped, overrun && !small)
	note(shortage != "", "busy_cpu",
		"The node is short of CPU: %s. Raise its CPU quota if it has one, or run less on its machine.", shortage)

	stale := dropped("vote_outside_window")
	note(stale > max(fewVotes, s.Votes.Delivered-earlier.Votes.Delivered) && earlier.UptimeSeconds > 0, "clock",
		"Most votes carry a time far from this machine's clock, and are dropped. Set the clock, as with NTP.")
	note(s.Votes.Shedding, "votes_shed", "The network is offered more votes than it carries, so the loudest keys' are refused or shed.")
	missed := dropped("vote_never_came")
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

// limitNotes names the producers whose blocks wait, and the consumers that keep blocks past retention.
func limitNotes(limited []chain.Limited, laggards []string) (notes []Note) {
	const maxNamed = 8
	note := func(limit chain.Limit, code, format string) {
		var keys []string
		for _, l := range limited {
			if l.Limit == limit && len(keys) < maxNamed {
				keys = append(keys, l.Producer.String())
			}
		}
		if keys != nil {
			notes = append(notes, Note{code, fmt.Sprintf(format, strings.Join(keys, ", "))})
		}
	}
	note(chain.OverRate, "producer_over_rate", "Blocks of %s come faster than the network file allows, and wait. Other producers are not affected.")
	remedy := "Make room, or remove the key from the network file."
	if len(laggards) > 0 {
		remedy = "Make room, or acknowledge the blocks of these consumers or delete them: " + strings.Join(laggards, ", ") + "."
	}
	note(chain.OverShare, "producer_over_share", "Blocks of %s fill their producer's share of the disk, so no more of them are saved. "+remedy)
	return notes
}

// roomNotes names the first of the old blocks that streams wait for, and that the disk has no room for.
func roomNotes(awaited []*block.Header) []Note {
	if len(awaited) == 0 {
		return nil
	}
	return []Note{{"stream_needs_room", fmt.Sprintf("A stream has asked for block %d of %s, which is older than this node's history, and the disk has no room for it. "+
		"Such blocks free their room five minutes after they came. Make room, or raise the limit.", awaited[0].Seq, awaited[0].Producer)}}
}

func secondsAt(bytes uint64, mbit float64) float64 { return float64(bytes) / wire.Mbit / mbit }

// over counts the times above one of the bounds.
func (h *Histogram) over(bound float64) uint64 {
	if i := slices.Index(h.BoundsSeconds, bound); i >= 0 {
		return h.Count - h.Within[i]
	}
	return 0
}
