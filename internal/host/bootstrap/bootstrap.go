// Package bootstrap turns the HOST:PORT names of bootstrap nodes into addresses, and keeps them fresh.
package bootstrap

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/env"
)

const (
	// roundWait is how long a round waits for its lookups, and so the most that they delay a node's start or each other.
	roundWait = 2 * time.Second
	// patience bounds a lookup, which may outlast its round. A resolver tries each of three name servers twice, for 5 s.
	patience = 30 * time.Second
	// refresh is how often good names are looked up again, in case they have moved.
	refresh = 10 * time.Minute
)

// retryBackoff is when a round that failed, or led to no peer, is repeated.
var retryBackoff = env.Backoff{First: time.Second, Last: 30 * time.Second}

// Resolver remembers each name's last good answer. It is for one goroutine at a time.
type Resolver struct {
	// Self is the node's own address.
	Self netip.AddrPort
	// Lookup is net.Resolver's LookupNetIP.
	Lookup func(ctx context.Context, network, host string) ([]netip.Addr, error)
	// Interfaces is net.InterfaceAddrs.
	Interfaces func() ([]net.Addr, error)

	known    map[string][]netip.AddrPort
	pending  map[string]*query
	lookups  sync.WaitGroup
	resolved time.Time
	failed   bool
	backoff  time.Duration
}

// query is one lookup. Its answer may be read once done is closed.
type query struct {
	cancel context.CancelFunc
	done   chan struct{}
	found  []netip.AddrPort
	err    error
}

func (q *query) ended() bool {
	select {
	case <-q.done:
		return true
	default:
		return false
	}
}

// Resolve returns the addresses of each distinct name, in order of name. A name that fails, or has no answer
// yet, adds to the error and stands for what it did before. Its lookup goes on, for the next Resolve to take.
func (r *Resolver) Resolve(ctx context.Context, names []string) ([]chain.BootstrapName, error) {
	names = slices.Compact(slices.Sorted(slices.Values(names)))
	queries := r.beginRound(ctx, names)
	ctx, cancel := context.WithTimeout(ctx, roundWait)
	defer cancel()
	known, errs := map[string][]netip.AddrPort{}, []error(nil)
	for _, name := range names {
		known[name] = r.known[name]
		q := queries[name]
		if q == nil {
			continue
		}
		select {
		case <-q.done:
		case <-ctx.Done():
		}
		switch {
		case !q.ended():
			r.pending[name], errs = q, append(errs, fmt.Errorf("lookup %s: no answer yet", name))
		case q.err != nil:
			errs = append(errs, q.err)
		default:
			known[name] = q.found
		}
	}
	err := errors.Join(errs...)
	r.known, r.failed = known, err != nil
	all := make([]chain.BootstrapName, len(names))
	local := r.localAddresses()
	for i, name := range names {
		for _, a := range known[name] {
			if r.isSelf(a, local) {
				all[i].Own = append(all[i].Own, a)
			} else {
				all[i].Others = append(all[i].Others, a)
			}
		}
	}
	return all, err
}

// beginRound returns the lookups that a round is to wait for. A round that takes a late answer asks for no
// name again that has addresses, or slow names would set each other off without end.
func (r *Resolver) beginRound(ctx context.Context, names []string) map[string]*query {
	late, queries := r.answeredLate(), map[string]*query{}
	if !late {
		r.resolved, r.backoff = time.Now(), retryBackoff.Next(r.backoff)
	}
	for _, name := range names {
		if q := r.pending[name]; q != nil && (!q.ended() || q.err == nil) {
			queries[name] = q
			delete(r.pending, name)
		} else if !late || r.known[name] == nil {
			queries[name] = r.begin(ctx, name)
		}
	}
	r.cancelPending()
	return queries
}

func (r *Resolver) begin(ctx context.Context, name string) *query {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), patience)
	q := &query{cancel: cancel, done: make(chan struct{})}
	r.lookups.Go(func() {
		defer cancel()
		q.found, q.err = r.lookup(ctx, name)
		close(q.done)
	})
	return q
}

// answeredLate reports whether a lookup has succeeded since its round ended.
func (r *Resolver) answeredLate() bool {
	for _, q := range r.pending {
		if q.ended() && q.err == nil {
			return true
		}
	}
	return false
}

func (r *Resolver) cancelPending() {
	for _, q := range r.pending {
		q.cancel()
	}
	r.pending = map[string]*query{}
}

// Close ends the lookups that still run.
func (r *Resolver) Close() {
	r.cancelPending()
	r.lookups.Wait()
}

// Failed reports whether the last Resolve returned an error.
func (r *Resolver) Failed() bool { return r.failed }

// Due reports whether it is time for the next Resolve. stranded says that the addresses lead to no peer.
func (r *Resolver) Due(stranded bool) bool {
	if stranded || r.failed {
		return r.answeredLate() || time.Since(r.resolved) >= r.backoff
	}
	r.backoff = 0
	return time.Since(r.resolved) >= refresh
}

func (r *Resolver) lookup(ctx context.Context, name string) ([]netip.AddrPort, error) {
	host, digits, err := net.SplitHostPort(name)
	if err != nil {
		return nil, err
	}
	port, err := strconv.ParseUint(digits, 10, 16)
	if err != nil {
		return nil, err
	}
	ips, err := r.Lookup(ctx, "ip", host)
	addresses := make([]netip.AddrPort, len(ips))
	for i, ip := range ips {
		addresses[i] = netip.AddrPortFrom(ip.Unmap(), uint16(port))
	}
	return addresses, err
}

// localAddresses returns the machine's IP addresses, or none if they are unknown.
func (r *Resolver) localAddresses() (local []netip.Addr) {
	found, _ := r.Interfaces() // without them the node greets itself in vain
	for _, address := range found {
		if subnet, ok := address.(*net.IPNet); ok {
			ip, _ := netip.AddrFromSlice(subnet.IP)
			local = append(local, ip.Unmap())
		}
	}
	return local
}

func (r *Resolver) isSelf(a netip.AddrPort, local []netip.Addr) bool {
	if a.Port() != r.Self.Port() || !r.Self.Addr().IsUnspecified() {
		return a == r.Self
	}
	return a.Addr().IsLoopback() || slices.Contains(local, a.Addr().WithZone(""))
}
