package wire

// The messages by which a trusted node tells its callers what it holds, so that those which hold the same need not poll it.
const (
	TypeAskSummaries Type = TypeQuote + 1 + iota
	TypeSummary
)

func init() {
	register[AskSummaries]()
	register[Summary]()
}

// AskSummaries asks for a Summary every few seconds, for some time.
type AskSummaries struct{}

// Summary is the same for many callers. Its longer parts are coded once for all of them.
type Summary struct {
	// Heads is the exclusive or of the Sums in a Digest of all producers, with Salt as its nonce.
	Salt, Heads uint32
	// Unready says that the sender is not ready, or that its disk refuses blocks.
	Unready bool
	// Keys is the KeysWord for an asker that has the latest revision. It is empty unless the sender is listed.
	Keys []byte
	// Votes is a VoteTally of the last seconds, with only its slots. It is empty unless the sender takes every vote.
	Votes []byte
}

// Type implements Message.
func (*AskSummaries) Type() Type { return TypeAskSummaries }

// Type implements Message.
func (*Summary) Type() Type { return TypeSummary }

func (*AskSummaries) code(*coder) {}

func (m *Summary) code(c *coder) {
	u32(c, &m.Salt)
	u32(c, &m.Heads)
	c.flag(&m.Unready)
	c.bytes(&m.Keys)
	c.bytes(&m.Votes)
}
