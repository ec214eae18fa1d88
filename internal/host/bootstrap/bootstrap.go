// Package bootstrap turns the HOST:PORT names of bootstrap nodes into addresses, and keeps them fresh.
package bootstrap

import (
	"context"
	"errors"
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
	// firstPatience bounds the first round of lookups, and so the delay of a node's start.
	firstPatience = 2 * time.Second
	// patience bounds the others. A resolver tries each of three name servers twice, for 5 s.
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
	resolved time.Time
	failed   bool
	backoff  time.Duration
}

// Resolve returns the addresses of each distinct name, in order of name. A name that fails adds to
// the error, and stands for what it did before.
func (r *Resolver) Resolve(ctx context.Context, names []string) ([]chain.BootstrapName, error) {
	names = slices.Compact(slices.Sorted(slices.Values(names)))
	limit := patience
	if r.resolved.IsZero() {
		limit = firstPatience
	}
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	found, errs := make([][]netip.AddrPort, len(names)), make([]error, len(names))
	var lookups sync.WaitGroup
	for i, name := range names {
		lookups.Go(func() {
			if found[i], errs[i] = r.lookup(ctx, name); errs[i] != nil {
				found[i] = r.known[name]
			}
		})
	}
	lookups.Wait()

	r.known = map[string][]netip.AddrPort{}
	for i, name := range names {
		r.known[name] = found[i]
	}
	err := errors.Join(errs...)
	r.resolved, r.failed, r.backoff = time.Now(), err != nil, retryBackoff.Next(r.backoff)
	all := make([]chain.BootstrapName, len(names))
	local := r.localAddresses()
	for i, addresses := range found {
		for _, a := range addresses {
			if r.isSelf(a, local) {
				all[i].Own = append(all[i].Own, a)
			} else {
				all[i].Others = append(all[i].Others, a)
			}
		}
	}
	return all, err
}

// Failed reports whether the last Resolve returned an error.
func (r *Resolver) Failed() bool { return r.failed }

// Due reports whether it is time for the next Resolve. stranded says that the addresses lead to no peer.
func (r *Resolver) Due(stranded bool) bool {
	if stranded || r.failed {
		return time.Since(r.resolved) >= r.backoff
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
