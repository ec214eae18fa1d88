package topics

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"math/bits"
	"slices"
)

// MaxMessage is the most bytes in a message, and in any frame.
const MaxMessage = 128 << 10

// overhead is what a message counts for beyond its bytes. It covers the memory that keeps track of it.
const overhead = 256

var errProtocol = errors.New("the peer has broken the protocol of topics")

// tag names a message on the wire: 60 bits of its ID, and 4 that bound its size.
type tag uint64

const tagSize, smallestBound = 8, 256

func tagOf(m Message) tag {
	return tag(binary.BigEndian.Uint64(m.ID[:]))&^0xf | tag(bits.Len(uint(len(m.Data)-1)/smallestBound))
}

func (t tag) bound() int { return smallestBound << (t & 0xf) }

// cost is what the message counts for in a window.
func (t tag) cost() int { return t.bound() + overhead }

type kind uint8

const (
	kindSubscribe kind = iota
	kindOffer
	kindAnswer
	kindAsk
	kindBody
	kindPassing
	kindFailing
	kindReceipt
	kindRepost
	kindTopics
)

// frame is one item on a link. Which of the last six fields it uses depends on its kind.
type frame struct {
	kind   kind
	rank   rank
	tags   []tag
	wanted []bool // for each of the oldest offers that had no answer
	body   []byte // empty if the message is gone
	count  uint64 // of the bodies that the sender has read on the link
	hops   uint8  // that a repost has left
	marks  []mark // of the topics that the sender reads
}

func (f frame) appendTo(b []byte) []byte {
	payload := f.body
	if f.kind == kindRepost {
		payload = []byte{f.hops}
	}
	for _, t := range f.tags {
		payload = binary.BigEndian.AppendUint64(payload, uint64(t))
	}
	for _, m := range f.marks {
		payload = binary.BigEndian.AppendUint32(payload, uint32(m))
	}
	if f.kind == kindReceipt {
		payload = binary.AppendUvarint(nil, f.count)
	}
	if f.kind == kindAnswer {
		payload = make([]byte, len(f.wanted)/8+1)
		for i, set := range append(slices.Clip(f.wanted), true) { // the last bit marks the end
			if set {
				payload[i/8] |= 1 << (i % 8)
			}
		}
	}
	b = binary.AppendUvarint(append(b, byte(f.kind)*ranks+byte(f.rank)), uint64(len(payload)))
	return append(b, payload...)
}

// readFrame returns errProtocol for a malformed frame. One of an unknown kind comes back without its payload.
func readFrame(r *bufio.Reader) (frame, error) {
	head, err := r.ReadByte()
	if err != nil {
		return frame{}, err
	}
	size, err := binary.ReadUvarint(r)
	if size > MaxMessage {
		return frame{}, errProtocol
	} else if err != nil {
		return frame{}, err
	}
	payload := make([]byte, size)
	if _, err := io.ReadFull(r, payload); err != nil {
		return frame{}, err
	}
	f := frame{kind: kind(head / ranks), rank: rank(head % ranks)}
	switch f.kind {
	case kindOffer, kindAsk:
		f.tags, err = parseTags(payload)
	case kindRepost:
		if size == 0 {
			return f, errProtocol
		}
		f.hops = payload[0]
		f.tags, err = parseTags(payload[1:])
	case kindTopics:
		f.marks, err = parseMarks(payload)
	case kindAnswer:
		f.wanted, err = parseAnswers(payload)
	case kindBody:
		f.body = payload
	case kindReceipt:
		var n int
		if f.count, n = binary.Uvarint(payload); n <= 0 {
			err = errProtocol
		}
	case kindSubscribe, kindPassing, kindFailing:
	}
	return f, err
}

func parseTags(payload []byte) ([]tag, error) {
	if len(payload)%tagSize != 0 {
		return nil, errProtocol
	}
	tags := make([]tag, len(payload)/tagSize)
	for i := range tags {
		if tags[i] = tag(binary.BigEndian.Uint64(payload[i*tagSize:])); tags[i].bound() > MaxMessage {
			return nil, errProtocol
		}
	}
	return tags, nil
}

// parseMarks leaves out what a later release may list beyond MaxTopics.
func parseMarks(payload []byte) (marks []mark, _ error) {
	if len(payload)%markSize != 0 {
		return nil, errProtocol
	}
	for b := range slices.Chunk(payload[:min(len(payload), MaxTopics*markSize)], markSize) {
		marks = append(marks, mark(binary.BigEndian.Uint32(b)))
	}
	return marks, nil
}

func parseAnswers(payload []byte) ([]bool, error) {
	last := len(payload) - 1
	if last < 0 || last > maxOffers/8 || payload[last] == 0 {
		return nil, errProtocol
	}
	wanted := make([]bool, 8*last+bits.Len8(payload[last])-1)
	for i := range wanted {
		wanted[i] = payload[i/8]>>(i%8)&1 == 1
	}
	return wanted, nil
}
