package main

import (
	"encoding/binary"
	"errors"
	"math"

	"github.com/klauspost/reedsolomon"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

// stripeData is the most data pieces that are coded together. With as much parity they fill Reed-Solomon's 256.
const stripeData = 128

// label begins each message. Gossipsub signs the message, and its author is the block's producer.
type label struct {
	Shape  shape
	Stripe uint16
	Index  uint8 // in the stripe, data first
}

// shape is what the pieces of one block have in common. The block is padded to fill stripes of one size.
type shape struct {
	Seq          uint64
	Prev, Hash   ident.Hash
	Size         uint32
	Stripes      uint16
	Data, Parity uint8 // pieces in each stripe
}

func divideUp(a, b int) int { return (a + b - 1) / b }

func (s shape) width() int { return int(s.Data) + int(s.Parity) }

func (s shape) pieceSize() int { return divideUp(int(s.Size), int(s.Stripes)*int(s.Data)) }

// offset returns where a data piece lies in the block.
func (s shape) offset(stripe, index int) int { return (stripe*int(s.Data) + index) * s.pieceSize() }

func (s shape) code() (reedsolomon.Encoder, error) {
	return reedsolomon.New(int(s.Data), int(s.Parity), reedsolomon.WithCauchyMatrix())
}

// cut returns a block's messages: all its data in pieces of at most pieceSize bytes, and then that share more of parity.
func cut(h *block.Header, body []byte, pieceSize int, parity float64) ([][]byte, error) {
	pieces := divideUp(len(body), pieceSize)
	stripes := divideUp(pieces, stripeData)
	data := divideUp(pieces, stripes)
	s := shape{h.Seq, h.Prev, h.Hash, h.Size, uint16(stripes), uint8(data), uint8(math.Ceil(parity * float64(data)))}
	code, err := s.code()
	if err != nil {
		return nil, err
	}
	var first, last [][]byte
	labelSize := binary.Size(label{})
	for stripe := range stripes {
		shards := make([][]byte, s.width())
		for i := range shards {
			message := make([]byte, labelSize+s.pieceSize())
			_, _ = binary.Encode(message, binary.BigEndian, label{s, uint16(stripe), uint8(i)}) // it fits
			if shards[i] = message[labelSize:]; i < data {
				copy(shards[i], body[min(len(body), s.offset(stripe, i)):])
				first = append(first, message)
			} else {
				last = append(last, message)
			}
		}
		if err := code.Encode(shards); err != nil {
			return nil, err
		}
	}
	return append(first, last...), nil
}

// puzzles is the blocks of which pieces have come. Producers here are honest and gossipsub
// delivers a message once, so counting pieces tells when a stripe is whole; the block's hash has the last word.
type puzzles map[shape]*puzzle

// puzzle is empty once it is solved, and stays so that the spare pieces do not begin it again.
type puzzle struct {
	body    []byte // padded
	stripes map[uint16]*stripe
}

// stripe is one that lacks pieces.
type stripe struct {
	shards  [][]byte // those of data lie in the body, and are empty until they come
	missing uint8
}

func newPuzzle(s shape) *puzzle {
	p := &puzzle{make([]byte, s.offset(int(s.Stripes), 0)), map[uint16]*stripe{}}
	for at := range s.Stripes {
		shards := make([][]byte, s.width())
		for i := range int(s.Data) {
			shards[i] = p.body[s.offset(int(at), i):][:0]
		}
		p.stripes[at] = &stripe{shards, s.Data}
	}
	return p
}

var errPiece = errors.New("a message is not a piece of a block")

// add returns the block that a message completes, or nil.
func (all puzzles) add(producer ident.Key, message []byte) (*block.Header, []byte, error) {
	var l label
	used, err := binary.Decode(message, binary.BigEndian, &l)
	s, piece := l.Shape, message[used:]
	h := block.Header{Producer: producer, Seq: s.Seq, Prev: s.Prev, Hash: s.Hash, Size: s.Size, Beta: 1}
	if err != nil || !h.WellFormed() || s.Data == 0 || l.Stripe >= s.Stripes || int(l.Index) >= s.width() || len(piece) != s.pieceSize() {
		return nil, nil, errPiece
	}
	if all[s] == nil {
		all[s] = newPuzzle(s)
	}
	p := all[s]
	st := p.stripes[l.Stripe]
	if st == nil {
		return nil, nil, nil
	}
	st.shards[l.Index] = append(st.shards[l.Index][:0], piece...)
	if st.missing--; st.missing > 0 {
		return nil, nil, nil
	}
	delete(p.stripes, l.Stripe)
	code, err := s.code()
	if err == nil {
		err = code.ReconstructData(st.shards) // into the empty shards' room
	}
	if err != nil || len(p.stripes) > 0 {
		return nil, nil, err
	}
	body := p.body[:s.Size]
	*p = puzzle{}
	return &h, body, nil
}
