// Package larkcast runs a node of a Larkcast network, which carries large blocks and small votes to
// thousands of nodes within a second. Blocks and votes are opaque bytes.
//
// [Start] a node, then:
//
//   - [Node.Publish] a block, if the node's key is a producer. Success means that other nodes have it on disk.
//   - [Node.Follow] every producer's blocks, in order and with no gaps. Store each event's [Cursor]
//     with your own state and resume from it, and you see each block exactly once.
//   - [Node.Vote], if the node's key is a voter, and read everybody's [Node.Votes].
//   - [Node.Listen] for a service, find its [Node.Providers], and [Node.Dial] one.
//   - [Node.Subscribe] to a topic, on which any node can [Node.Post].
//
// A Node is safe for concurrent use. Test errors with [errors.Is] and [errors.As].
package larkcast
