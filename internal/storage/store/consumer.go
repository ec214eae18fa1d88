package store

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
)

// MaxConsumers bounds the named consumers of one store.
const MaxConsumers = 64

// consumersMarker is a file that tells a lost journal from a store that has no consumers. It is
// made after the journal, which is never removed, so no crash leaves it alone. It is the journal's spare too.
const consumersMarker = consumersFile + ".expected"

// The errors about consumers.
var (
	ErrConsumerName     = errors.New("a consumer's name is 1 to 64 letters, digits, '.', '_' or '-', and starts with a letter or digit")
	ErrConsumerExists   = errors.New("a consumer of that name exists")
	ErrNoConsumer       = errors.New("no consumer of that name")
	ErrTooManyConsumers = fmt.Errorf("a node has at most %d consumers", MaxConsumers)
)

var consumerName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$`)

// consumer is what a named reader has acknowledged.
type consumer struct {
	marks Marks
	// proven has, for a mark that was astray when it came or has no hash, the one that counted before it.
	// That one still releases its blocks, whose room the store may need to reach the other.
	proven Marks
}

func newConsumer() *consumer { return &consumer{marks: Marks{}, proven: Marks{}} }

// advance moves on to some marks, and replaces the proven ones of their producers.
func (c *consumer) advance(to, proven []Mark) {
	c.marks.Advance(to...)
	for _, m := range to {
		delete(c.proven, m.Producer)
	}
	c.proven.Advance(proven...)
}

// consumerRecord is a consumer, or one acknowledgement, in the journal. Only snapshots add and remove
// consumers, so losing a change keeps more blocks and never fewer.
type consumerRecord struct {
	Name string `json:"name"`
	marksRecord
	Proven  marksRecord `json:"proven,omitzero"`
	Format1 []Mark      `json:"acked,omitempty"`
}

func newConsumerRecord(name string, marks, proven []Mark) consumerRecord {
	return consumerRecord{Name: name, marksRecord: newMarksRecord(marks), Proven: newMarksRecord(proven)}
}

type marksRecord struct {
	Marks     []byte    `json:"marks"`
	Refs      []byte    `json:"refs,omitempty"`
	Crossings Crossings `json:"crossings,omitempty"`
}

func newMarksRecord(marks []Mark) marksRecord {
	r := marksRecord{Marks: AppendMarks(nil, marks), Crossings: CrossingsOf(marks)}
	if slices.ContainsFunc(marks, Mark.HasRefs) {
		r.Refs = AppendRefs(nil, marks)
	}
	return r
}

func (r marksRecord) parse() []Mark {
	marks, _ := ParseMarks(r.Marks)
	ParseRefs(r.Refs, marks)
	r.Crossings.Restore(marks)
	return marks
}

// loadConsumers adds the consumers, and returns their records for replayConsumers.
// It fails if the consumers are lost, since going on would prune the blocks kept for them.
func (s *Store) loadConsumers(files map[string]int64) (records []consumerRecord, err error) {
	_, marked := files[consumersMarker]
	err = readJournal(s, &s.consumerLog, files, func(more []consumerRecord) { records = append(records, more...) })
	for _, r := range records {
		s.consumers[r.Name] = newConsumer()
	}
	if marked && !s.consumerLog.among(files) {
		err = fmt.Errorf("%w: the file %q is missing, though there were consumers", ErrDamaged, consumersFile+journalSuffix)
	}
	if errors.Is(err, ErrDamaged) || errors.Is(err, errUnread) {
		return nil, fmt.Errorf("%w; restore that file, or to start without consumers, whose blocks will then be pruned, remove it and %q",
			err, consumersMarker)
	}
	if err == nil && !marked && len(s.consumers) > 0 {
		_ = s.markConsumers() // earlier releases made no marker; on a full disk the next start tries again
	}
	return records, err
}

func (s *Store) markConsumers() error {
	if err := syncFile(s.fs, consumersMarker); err != nil { // which creates it
		return writeError(err)
	}
	return writeError(s.fs.Sync())
}

// replayConsumers judges each acknowledgement anew, once the blocks are loaded. In the backup of a running
// node the last ones may lie ahead of the blocks, and an earlier one is then the proven one.
func (s *Store) replayConsumers(records []consumerRecord) {
	for _, r := range records {
		c := s.consumers[r.Name]
		to, proven := s.moves(c, append(r.parse(), r.Format1...))
		c.advance(to, append(r.Proven.parse(), proven...))
	}
}

// consumerRecords needs journaling or mu, since the consumers change only under both.
func consumerRecords(consumers map[string]*consumer) (records []consumerRecord) {
	for _, name := range slices.Sorted(maps.Keys(consumers)) {
		c := consumers[name]
		records = append(records, newConsumerRecord(name, c.marks.Sorted(), c.proven.Sorted()))
	}
	return records
}

// Consumers returns the names of the consumers, sorted.
func (s *Store) Consumers() []string {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return slices.Sorted(maps.Keys(s.consumers))
}

// Consumer returns what a consumer has acknowledged, sorted by producer.
func (s *Store) Consumer(name string) (marks []Mark, found bool) {
	s.mu.RLock()
	c, found := s.consumers[name]
	if found {
		marks = c.marks.list()
	}
	s.mu.RUnlock()
	return sortMarks(marks), found
}

// CreateConsumer durably adds a consumer that has seen everything up to after.
func (s *Store) CreateConsumer(name string, after []Mark) error {
	return s.editConsumer(name, func(c *consumer) error {
		switch {
		case c != nil:
			return ErrConsumerExists
		case len(s.consumers) >= MaxConsumers:
			return ErrTooManyConsumers
		}
		if err := s.admitMarks(name, after); err != nil {
			return err
		}
		all := maps.Clone(s.consumers)
		all[name] = newConsumer()
		all[name].advance(after, nil)
		return s.replaceConsumers(all)
	})
}

// DeleteConsumer durably removes a consumer, and with it its claim on blocks.
func (s *Store) DeleteConsumer(name string) error {
	return s.editConsumer(name, func(c *consumer) error {
		if c == nil {
			return ErrNoConsumer
		}
		all := maps.Clone(s.consumers)
		delete(all, name)
		return s.replaceConsumers(all)
	})
}

// Ack durably releases a consumer's blocks up to through, with two syncs and at a cost that does not
// depend on the producers that it leaves out. It moves a consumer back only from a block that the store does not know.
func (s *Store) Ack(name string, through []Mark) error {
	return s.editConsumer(name, func(c *consumer) error {
		if c == nil {
			return ErrNoConsumer
		}
		if err := s.admitMarks(name, through); err != nil {
			return err
		}
		if kept := s.corrected(c, through); kept != nil {
			kept.advance(s.moves(kept, through))
			all := maps.Clone(s.consumers)
			all[name] = kept
			return s.replaceConsumers(all) // a change in the journal can only move a consumer on
		}
		to, proven := s.moves(c, through)
		if len(to) == 0 {
			return nil
		}
		change := []consumerRecord{newConsumerRecord(name, to, proven)}
		if err := s.record(&s.consumerLog, change, func() any { return consumerRecords(s.consumers) }); err != nil {
			return err
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		c.advance(to, proven)
		return nil
	})
}

// editConsumer passes edit the consumer of a name, or nil. After an error nothing has changed,
// after a restart either, unless the error wraps durable.ErrUnknown.
func (s *Store) editConsumer(name string, edit func(*consumer) error) error {
	if !consumerName.MatchString(name) {
		return ErrConsumerName
	}
	s.journaling.Lock()
	defer s.journaling.Unlock()
	if s.closed {
		return ErrClosed
	}
	// Even an edit that changes nothing vouches for what the disk holds.
	if err := s.undoConsumers(); err != nil {
		return err
	}
	err := edit(s.consumers[name])
	if err == nil {
		return nil
	}
	return cmp.Or(s.undoConsumers(), err)
}

func (s *Store) replaceConsumers(all map[string]*consumer) error {
	if err := s.record(&s.consumerLog, nil, func() any { return consumerRecords(all) }); err != nil {
		return err
	}
	if len(all) == 0 {
		_ = removeFile(s.fs, consumersMarker) // beside the journal it does no harm
	} else {
		_ = s.withReserve(s.markConsumers) // the change is made, and Prune tries again
	}
	s.mu.Lock()
	s.consumers = all
	s.mu.Unlock()
	s.fillReserve()
	return nil
}
