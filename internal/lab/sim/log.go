package sim

import (
	"context"
	"log/slog"
	"time"
)

// stamped gives log lines the virtual time in place of the real one.
type stamped struct {
	slog.Handler
	host *host
}

func (s stamped) Handle(ctx context.Context, line slog.Record) error {
	virtual := slog.NewRecord(time.Time{}, line.Level, line.Message, line.PC)
	if h := s.host; h.now < h.world.origin-h.world.plan.Warmup {
		virtual.AddAttrs(slog.Duration("joining", h.now))
	} else {
		virtual.AddAttrs(slog.Duration("at", h.clock()))
	}
	for attr := range line.Attrs {
		virtual.AddAttrs(attr)
	}
	return s.Handler.Handle(ctx, virtual)
}

func (s stamped) WithAttrs(attrs []slog.Attr) slog.Handler {
	return stamped{s.Handler.WithAttrs(attrs), s.host}
}

func (s stamped) WithGroup(name string) slog.Handler {
	return stamped{s.Handler.WithGroup(name), s.host}
}
