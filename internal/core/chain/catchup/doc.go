// Package catchup gets the blocks that the node lacks, and says whether it has caught up.
//
// A block that peers hold takes this path. A pushed one joins it at the third step.
//
//	a peer's head -> a claim (Pursuer) -> its header, a want (Wants) -> its body (package bulk) -> the disk (Saver)
//
// The parts follow, from the bottom up. Each is a type, and its files begin with its name. A part calls those before
// it in this list. Its only other calls go through Progress, Receipts, Holds and Places, and Config.Relisted.
//
//   - Agreement: what most trusted nodes say of the keys that have left the producers.
//   - Endings: which blocks of such a key the node takes.
//   - Wants, Saver and VersionSearches, which are one part: a block from its first mention to the disk.
//   - Keeper: pruning, and the store's other small writes.
//   - Bases: where each history begins, by checkpoint, expiry and skips.
//   - Gaps: which blocks nobody has any more.
//   - ExpiredForks: the records of branches whose blocks have expired.
//   - Pursuer: asking for the headers that peers claim, and which claims are overdue.
//   - Records: finding the highest header of a key that signs here, or behind this sentry.
//   - Tracker: the node's log.Phase.
//   - Server: answering peers' questions for heads and headers.
//
// Package chain hands the parts their messages, and sets the order in which they act.
package catchup
