package run

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"net/netip"
	"syscall"
	"time"

	"github.com/larkcast/larkcast/internal/lab/clock"
)

const (
	// The ranges that a lab chooses from lie below the ports that the kernel hands out by itself, so a
	// killed node finds its port still free. They are aligned, so a lab's clock port guards its range.
	firstRange, rangeWidth, ranges = 16384, 512, 32
	// portPatience is for the nodes of a lab that has just crashed, which may still be on their way out.
	portPatience = 3 * time.Second
)

// claimPorts comes before all else, so that a command started twice cannot touch the first one's data.
func (l *Lab) claimPorts() (err error) {
	if l.layout.BasePort == 0 {
		for _, i := range rand.Perm(ranges) {
			l.layout.BasePort = firstRange + i*rangeWidth
			if err = l.claimRange(); err == nil {
				break
			}
		}
		return err
	}
	for deadline := time.Now().Add(portPatience); ; time.Sleep(retryEvery) {
		if err = l.claimRange(); !errors.Is(err, syscall.EADDRINUSE) || time.Now().After(deadline) {
			return err
		}
	}
}

// claimRange takes the clock's port first, so that no other lab is trying the nodes' ports meanwhile.
func (l *Lab) claimRange() error {
	first, last := l.layout.BasePort, l.layout.BasePort+l.layout.ports()-1
	if first < 1 || last > math.MaxUint16 {
		return fmt.Errorf("ports %d to %d are needed: choose another --base-port", first, last)
	}
	clocks := l.layout.clocks()
	own := l.layout.bind(clocks[l.layout.Self])
	keeper, err := clock.Listen(l.clock, own, clocks, l.layout.Self)
	if err == nil {
		if err = tryPorts(own.Addr(), first+1, last); err != nil {
			keeper.Close()
		}
	}
	if err != nil {
		return fmt.Errorf("ports %d to %d are needed: %w", first, last, err)
	}
	l.sync = keeper
	go keeper.Serve() // until Close
	return nil
}

func tryPorts(host netip.Addr, first, last int) error {
	for port := first; port <= last; port++ {
		conn, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(host, uint16(port))))
		if err != nil {
			return err
		}
		conn.Close()
	}
	return nil
}
