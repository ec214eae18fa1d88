// Package seam lets the lab reach inside a real node. It travels in the context that starts the
// node, so that the public API shows nothing of it and no program outside this module can use it.
package seam

import (
	"context"

	"github.com/larkcast/larkcast/internal/core"
	"github.com/larkcast/larkcast/internal/store"
	"github.com/larkcast/larkcast/internal/udp"
)

// Lab is what the lab may change. Every field is optional.
type Lab struct {
	// Socket wraps the node's UDP socket.
	Socket func(udp.Socket) udp.Socket
	// FS wraps the store's folder.
	FS func(store.FS) store.FS
	// Opened sees the store before anything has used it.
	Opened func(*store.Store)
	Hooks  core.Hooks
}

type key struct{}

// With returns a context that starts a node with the lab's changes.
func With(ctx context.Context, lab Lab) context.Context { return context.WithValue(ctx, key{}, lab) }

// From returns the lab's changes, which are none outside the lab.
func From(ctx context.Context) Lab {
	lab, _ := ctx.Value(key{}).(Lab)
	return lab
}
