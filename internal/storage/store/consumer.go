package store

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/storage/consumer"
)

// This file makes the consumers durable. They change only under both journaling and mu.
// Only snapshots add them, remove them or move them back, so losing a change keeps more blocks and never fewer.

// consumersMarker is a file that tells a lost journal from a store that has no consumers. It is
// made after the journal, which is never removed, so no crash leaves it alone. It is the journal's spare too.
const consumersMarker = consumersFile + ".expected"

// loadConsumers adds the consumers, and returns their records to be replayed once the blocks are loaded.
// It fails if the consumers are lost, since going on would prune the blocks kept for them.
func (s *Store) loadConsumers(files map[string]int64) (records []consumer.Record, err error) {
	_, marked := files[consumersMarker]
	err = readJournal(s, &s.consumerLog, files, func(more []consumer.Record) { records = append(records, more...) })
	s.consumers = consumer.Named(records)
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

// Consumers returns the names of the consumers, sorted.
func (s *Store) Consumers() []string {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.consumers.Names()
}

// Consumer returns what a consumer has acknowledged, sorted by producer.
func (s *Store) Consumer(name string) (marks []Mark, found bool) {
	s.mu.RLock()
	acked, found := s.consumers.Marks(name)
	s.mu.RUnlock()
	return acked.Sorted(), found
}

// Acknowledged returns the mark from which a consumer goes on with a producer's blocks on this node.
func (s *Store) Acknowledged(name string, producer ident.Key) Mark {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.consumers.Trusted(name, producer, lockedIndex{s})
}

// CreateConsumer durably adds a consumer that has seen everything up to after.
func (s *Store) CreateConsumer(name string, after []Mark) error {
	return s.editConsumer(name, func() error {
		s.mu.RLock()
		all, err := s.consumers.With(name, after, lockedIndex{s})
		s.mu.RUnlock()
		if err != nil {
			return err
		}
		return s.replaceConsumers(all)
	})
}

// DeleteConsumer durably removes a consumer, and with it its claim on blocks.
func (s *Store) DeleteConsumer(name string) error {
	return s.editConsumer(name, func() error {
		all, err := s.consumers.Without(name)
		if err != nil {
			return err
		}
		return s.replaceConsumers(all)
	})
}

// Ack durably releases a consumer's blocks up to through, with two syncs and at a cost that does not
// depend on the producers that it leaves out. It moves a consumer back only from a mark that is astray.
func (s *Store) Ack(name string, through []Mark) error {
	return s.editConsumer(name, func() error {
		s.mu.RLock()
		ack, err := s.consumers.Judge(name, through, lockedIndex{s})
		s.mu.RUnlock()
		switch {
		case err != nil || ack.Empty():
			return err
		case ack.Back:
			return s.replaceConsumers(s.consumers.After(ack))
		}
		if err := s.record(&s.consumerLog, []consumer.Record{ack.Record()}, func() any { return s.consumers.Records() }); err != nil {
			return err
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		s.consumers.Apply(ack)
		return nil
	})
}

// editConsumer runs a change to the consumer of a name. After an error nothing has changed,
// after a restart either, unless the error wraps durable.ErrUnknown.
func (s *Store) editConsumer(name string, edit func() error) error {
	if !consumer.ValidName(name) {
		return consumer.ErrName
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
	err := edit()
	if err == nil {
		return nil
	}
	return cmp.Or(s.undoConsumers(), err)
}

func (s *Store) replaceConsumers(all consumer.Set) error {
	if err := s.record(&s.consumerLog, nil, func() any { return all.Records() }); err != nil {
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
