package client

import (
	"bytes"
	"encoding/json"
	"errors"
	"slices"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/service/digits"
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

// The parts of an event without a signature, as this release spells it.
const (
	beforeVoter, beforeData, beforeID, beforeTime = `{"voter":"`, `","data":"`, `","id":"`, `","time":"`
	timelyEnd, lateEnd                            = `"}`, `","late":true}`
	hexSize                                       = 64
)

// parsePlain reads an event that has just those parts.
func (p *voteParser) parsePlain(event []byte, vote *larkcast.Vote) bool {
	voter, event, ok := cutHex(event, beforeVoter, beforeData)
	if !ok {
		return false
	}
	data, event := cutAtQuote(event)
	id, event, ok := cutHex(event, beforeID, beforeTime)
	if !ok {
		return false
	}
	at, event := cutAtQuote(event)
	if vote.Late = string(event) == lateEnd; !vote.Late && string(event) != timelyEnd {
		return false
	}
	var err error
	vote.Data, err = digits.AppendParsedBase64(vote.Data, data)
	vote.Time, ok = p.parseTime(at)
	return ok && err == nil && digits.ParseHex((*[32]byte)(&vote.Voter), voter) && digits.ParseHex((*[32]byte)(&vote.ID), id)
}

// cutHex returns the digits of a key or a hash that stand between two parts, and what follows.
func cutHex(text []byte, before, after string) (value *[hexSize]byte, rest []byte, ok bool) {
	end := len(before) + hexSize + len(after)
	if len(text) < end || string(text[:len(before)]) != before || string(text[end-len(after):end]) != after {
		return nil, nil, false
	}
	return (*[hexSize]byte)(text[len(before):]), text[end:], true
}

// cutAtQuote splits a text before its first quotation mark. If it has none, all is the rest.
func cutAtQuote(text []byte) (value, rest []byte) {
	end := max(0, bytes.IndexByte(text, '"'))
	return text[:end], text[end:]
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
