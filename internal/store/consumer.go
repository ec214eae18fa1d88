package store

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/larkcast/larkcast/internal/ident"
)

// MaxConsumers bounds the named consumers of one store.
const MaxConsumers = 64

// The errors about consumers.
var (
	ErrConsumerName     = errors.New("a consumer's name is 1 to 64 letters, digits, '.', '_' or '-', and starts with a letter or digit")
	ErrConsumerExists   = errors.New("a consumer of that name exists")
	ErrNoConsumer       = errors.New("no consumer of that name")
	ErrTooManyConsumers = fmt.Errorf("a node has at most %d consumers", MaxConsumers)
)

// reserve is the content of reserveFile, which only holds space for changing the consumers file.
var reserve [1 << 20]byte

var consumerName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$`)

// Consumer is a named reader. No block after its position is pruned.
type Consumer struct {
	Name  string    `json:"name"`
	Acked Positions `json:"acked"`
}

func findConsumer(consumers []Consumer, name string) (int, bool) {
	return slices.BinarySearchFunc(consumers, name, func(c Consumer, name string) int { return strings.Compare(c.Name, name) })
}

// Consumers returns the consumers, sorted by name.
func (s *Store) Consumers() []Consumer {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.consumers
}

// Consumer returns the consumer of the given name.
func (s *Store) Consumer(name string) (Consumer, bool) {
	consumers := s.Consumers()
	if i, found := findConsumer(consumers, name); found {
		return consumers[i], true
	}
	return Consumer{}, false
}

// CreateConsumer durably adds a consumer that has seen everything up to after.
func (s *Store) CreateConsumer(name string, after []Position) error {
	return s.editConsumers(name, func(all []Consumer, i int, found bool) ([]Consumer, error) {
		switch {
		case found:
			return nil, ErrConsumerExists
		case len(all) >= MaxConsumers:
			return nil, ErrTooManyConsumers
		}
		return slices.Insert(all, i, Consumer{name, Positions{}.Advance(after...)}), nil
	})
}

// Ack durably releases a consumer's blocks up to through. It never moves a consumer back.
func (s *Store) Ack(name string, through []Position) error {
	return s.editConsumers(name, func(all []Consumer, i int, found bool) ([]Consumer, error) {
		if !found {
			return nil, ErrNoConsumer
		}
		all[i].Acked = all[i].Acked.Advance(through...)
		return all, nil
	})
}

// DeleteConsumer durably removes a consumer, and with it its claim on blocks.
func (s *Store) DeleteConsumer(name string) error {
	return s.editConsumers(name, func(all []Consumer, i int, found bool) ([]Consumer, error) {
		if !found {
			return nil, ErrNoConsumer
		}
		return slices.Delete(all, i, i+1), nil
	})
}

// editConsumers lets edit change a copy of the list, in which name has or would have index i.
func (s *Store) editConsumers(name string, edit func(all []Consumer, i int, found bool) ([]Consumer, error)) error {
	if !consumerName.MatchString(name) {
		return ErrConsumerName
	}
	s.acking.Lock()
	defer s.acking.Unlock()
	if s.closed {
		return ErrClosed
	}
	all := slices.Clone(s.Consumers())
	i, found := findConsumer(all, name)
	all, err := edit(all, i, found)
	if err == nil {
		err = s.writeConsumers(all)
	}
	if err == nil {
		s.update(func() { s.consumers = all })
	}
	return err
}

// writeConsumers works on a full disk too, where acknowledging is the way to make room.
func (s *Store) writeConsumers(all []Consumer) error {
	err := s.writeMeta(consumersFile, all)
	if errors.Is(err, ErrFull) && s.fs.Remove(reserveFile) == nil {
		s.reserved = false
		err = s.writeMeta(consumersFile, all)
	}
	if !s.reserved {
		s.reserved = writeFile(s.fs, reserveFile, reserve[:], false) == nil
	}
	return err
}

// blame names the consumers that keep blocks past retention, for the error of a full store.
func (s *Store) blame() string {
	var names []string
	for _, c := range s.consumers {
		if slices.ContainsFunc(s.producers, func(p ident.Key) bool {
			h := s.histories[p]
			i := h.search(min(c.Acked.At(p).Seq, MaxSeq) + 1)
			return i < len(h.entries) && h.entries[i].ageAt(s.clock) >= s.opts.Window+s.opts.Grace
		}) {
			names = append(names, c.Name)
		}
	}
	if len(names) == 0 {
		return "; raise the limit"
	}
	return "; raise the limit, or acknowledge the blocks of these consumers or delete them: " + strings.Join(names, ", ")
}
