package client

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"slices"
	"time"

	"github.com/segmentio/asm/base64"

	"github.com/larkcast/larkcast"
)

// voteParser reads vote events. There are thousands a second, and encoding/json would take most of a reader's time.
type voteParser struct {
	// second is the latest time that was read, without its fraction, and secondText is how that was spelt.
	second     time.Time
	secondText [len(secondLayout)]byte
}

const secondLayout = "2006-01-02T15:04:05"

// parse reads an event into the memory that vote has.
func (p *voteParser) parse(event []byte, vote *larkcast.Vote) error {
	*vote = larkcast.Vote{Data: vote.Data[:0]}
	if p.parsePlain(event, vote) {
		return nil
	}
	*vote = larkcast.Vote{}
	if err := json.Unmarshal(event, vote); err != nil || len(vote.Data) > 0 {
		return err
	}
	return errors.New("a vote event has no data")
}

// parsePlain reads an event without a signature, if it is spelt as this release does.
func (p *voteParser) parsePlain(event []byte, vote *larkcast.Vote) bool {
	event, ok := cutHex(event, `{"voter":"`, (*[32]byte)(&vote.Voter))
	if !ok {
		return false
	}
	data, event, ok := cutText(event, `","data":"`)
	if !ok {
		return false
	}
	if event, ok = cutHex(event, `","id":"`, (*[32]byte)(&vote.ID)); !ok {
		return false
	}
	at, event, ok := cutText(event, `","time":"`)
	if vote.Late = string(event) == `","late":true}`; !ok || !vote.Late && string(event) != `"}` {
		return false
	}
	vote.Data = slices.Grow(vote.Data, len(data))[:len(data)]
	size, err := base64.StdEncoding.Decode(vote.Data, data)
	vote.Data = vote.Data[:size]
	vote.Time, ok = p.parseTime(at)
	return ok && err == nil
}

// cutText returns what stands between a prefix and the next quotation mark, and the rest from that mark on.
func cutText(text []byte, prefix string) (value, rest []byte, ok bool) {
	if len(text) < len(prefix) || string(text[:len(prefix)]) != prefix {
		return nil, nil, false
	}
	text = text[len(prefix):]
	end := bytes.IndexByte(text, '"')
	if end < 0 {
		return nil, nil, false
	}
	return text[:end], text[end:], true
}

// cutHex is cutText for a key or a hash in lower case. It decodes eight digits at a time.
func cutHex(text []byte, prefix string, into *[32]byte) (rest []byte, ok bool) {
	const each = 0x0101010101010101 // multiplies a number into all eight bytes
	value, rest, ok := cutText(text, prefix)
	if !ok || len(value) != 2*len(into) {
		return nil, false
	}
	var wrong uint64
	for i := 0; i < len(into); i += 4 {
		digits := binary.BigEndian.Uint64(value[2*i:])
		n := (digits&(0x0f*each) + digits>>6&each*9) & (0x0f * each)
		letters := (n + 6*each) >> 4 & each // 1 where a nibble is 10 or more
		wrong |= digits ^ (n + '0'*each + letters*('a'-'0'-10))
		n = (n | n>>4) & 0x00ff00ff00ff00ff
		n = (n | n>>8) & 0x0000ffff0000ffff
		binary.BigEndian.PutUint32(into[i:], uint32(n|n>>16))
	}
	return rest, wrong == 0
}

// parseTime reads a time in UTC. It works out the date only when the second changes.
func (p *voteParser) parseTime(text []byte) (_ time.Time, ok bool) {
	text, ok = bytes.CutSuffix(text, []byte("Z"))
	if !ok || len(text) < len(secondLayout) {
		return time.Time{}, false
	}
	whole, fraction := [len(secondLayout)]byte(text), text[len(secondLayout):]
	if whole != p.secondText || p.second.IsZero() {
		var second time.Time
		if second.UnmarshalText(append(slices.Clip(text[:len(whole)]), 'Z')) != nil {
			return time.Time{}, false
		}
		p.second, p.secondText = second, whole
	}
	if len(fraction) == 0 {
		return p.second, true
	}
	if fraction[0] != '.' || len(fraction) == 1 {
		return time.Time{}, false
	}
	within, unit := time.Duration(0), time.Second
	for _, digit := range fraction[1:] {
		if digit -= '0'; digit > 9 {
			return time.Time{}, false
		}
		unit /= 10
		within += time.Duration(digit) * unit
	}
	return p.second.Add(within), true
}
