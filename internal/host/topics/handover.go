package topics

import "sync/atomic"

// Handover returns the place in a *larkcast.Node where a closed API server leaves its topics for the next one.
// Package larkcast sets it, so that the place is no part of its API.
var Handover func(node any) *atomic.Pointer[func() error]
