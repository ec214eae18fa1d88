package driver

import (
	"github.com/larkcast/larkcast/internal/host/udp"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// sendPiece is how many bytes are sealed before they go to the socket, so that they are still in the cache.
const sendPiece = 96 << 10

// sendBatch is what the core has sent, in order, in memory that is used again.
type sendBatch struct {
	entries   []entry
	bytes     []byte         // of the entries that are sealed
	messages  []wire.Message // of the others
	datagrams int
}

// entry is a datagram, or a run if that has a Sealer.
type entry struct {
	wire.Datagram
	run wire.Run
}

func (p *sendBatch) add(d wire.Datagram) {
	p.datagrams += d.Count()
	if d.Run == nil {
		at := len(p.bytes)
		p.bytes = append(p.bytes, d.Bytes...)
		d.Bytes = p.bytes[at:] // with its capacity, by which the socket finds datagrams that adjoin
		p.entries = append(p.entries, entry{Datagram: d})
		return
	}
	run, at := *d.Run, len(p.messages)
	p.messages = append(p.messages, run.Messages...)
	run.Messages, d.Run = p.messages[at:], nil
	p.entries = append(p.entries, entry{d, run})
}

func (p *sendBatch) reset() {
	clear(p.entries) // so that blocks and outgrown arrays can be freed
	clear(p.messages)
	*p = sendBatch{entries: p.entries[:0], bytes: p.bytes[:0], messages: p.messages[:0]}
}

// packer is the memory in which one goroutine seals batches.
type packer struct {
	socket udp.Socket
	list   []wire.Datagram
	bytes  []byte
}

// send seals a batch's runs, writes all of it, and empties it.
func (k *packer) send(p *sendBatch) {
	for rest := p.entries; len(rest) > 0; {
		if rest[0].run.Sealer == nil {
			k.list, rest = append(k.list, rest[0].Datagram), rest[1:]
			continue
		}
		n := joined(rest)
		k.sealJoined(rest[:n])
		rest = rest[n:]
	}
	k.write()
	p.reset()
}

func (k *packer) write() {
	if len(k.list) > 0 {
		k.socket.Write(k.list)
	}
	clear(k.list)
	k.list, k.bytes = k.list[:0], k.bytes[:0]
}

// joined counts the leading runs that have one Sealer and consecutive counters, as far as their manifests may go first.
func joined(entries []entry) int {
	first := &entries[0].run
	n, datagrams := 1, len(first.Messages)
	for ; n < len(entries); n++ {
		next := &entries[n].run
		if next.Sealer != first.Sealer || next.First.Counter != first.First.Counter+uint32(datagrams) || datagrams > next.Lead {
			break
		}
		datagrams += len(next.Messages)
	}
	return n
}

// sealJoined seals the manifests of some runs first, and then the rest. The kernel takes only datagrams of one size as
// one packet, so a manifest between two stripes costs a packet. The counters rise in the new order.
func (k *packer) sealJoined(entries []entry) {
	h := entries[0].run.First
	for _, manifests := range [...]bool{true, false} {
		sealed := 0
		for i := range entries {
			e := &entries[i]
			for _, m := range e.run.Messages {
				if _, is := m.(*wire.Manifest); is != manifests {
					continue
				}
				if sealed%udp.MaxRun == 0 && len(k.bytes) >= sendPiece { // between two packets
					k.write()
				}
				k.seal(e, h, m)
				h.Counter++
				sealed++
			}
		}
	}
}

func (k *packer) seal(e *entry, h wire.Header, m wire.Message) {
	at := len(k.bytes)
	k.bytes = e.run.Sealer.AppendSealed(k.bytes, h, m)
	k.list = append(k.list, e.Datagram)
	d := &k.list[len(k.list)-1]
	d.Size, d.Bytes, d.Tag = len(k.bytes)-at, k.bytes[at:], e.Tag.Of(m)
}
