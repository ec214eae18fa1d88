package main

import (
	"fmt"
	"log"
	"os"
	"path/filepath"
	"syscall"
)

// spoil overwrites a few bytes at random places in each file of the store that matches.
func (c *cluster) spoil(n *node, pattern string, places int) {
	for _, path := range n.storeFiles(pattern) {
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		must(err)
		info, err := file.Stat()
		must(err)
		for range min(places, int(info.Size())) {
			_, err = file.WriteAt([]byte("????"), c.rng.Int64N(info.Size()))
			must(err)
		}
		must(file.Close())
	}
}

func (n *node) storeFiles(pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(n.dir, "store", pattern))
	must(err)
	return paths
}

// damage spoils five stores in five ways. Each node must still replay all its history.
func (c *cluster) damage() {
	victims := append(c.relays(4), steady[1])
	log.Printf("  damaged: %v", victims)
	c.spoil(c.nodes[victims[0]], "*.seg", 10) // under the running node
	c.each((*node).kill, victims[1:]...)

	for _, path := range c.nodes[victims[1]].storeFiles("*.seg") {
		info, err := os.Stat(path)
		must(err)
		must(os.Truncate(path, c.rng.Int64N(info.Size()+1)))
	}
	must(os.Remove(c.nodes[victims[2]].storeFiles("*.seg")[0]))
	for _, n := range []*node{c.nodes[victims[3]], c.nodes[victims[4]]} {
		c.spoil(n, "*.idx", 5)
		c.spoil(n, "*.seg", 5)
	}
	c.spoil(c.nodes[victims[4]], "../peers", 10) // Its store remembers them too.
	c.spoil(c.nodes[victims[2]], "heads.log", 40)

	// A node must start even with both memories of its peers damaged.
	forgetful := c.nodes[victims[3]]
	for _, path := range forgetful.storeFiles("heads.log") {
		must(os.WriteFile(path, c.noise(4096, -8, 0), 0o600))
	}
	c.spoil(forgetful, "../peers", 10)

	c.each(func(n *node) { n.start() }, victims[1:]...)
	c.expect(0, "a node with a damaged peers file says so", c.nodes[victims[4]].hasNote("damaged_file"), true)
	c.expect(0, "a node with damaged heads and peers says so", forgetful.hasNote("damaged_file"), true)
	c.each(func(n *node) { c.replay(n, "after damage", origin) }, victims...)
}

// fill leaves no free byte on the cramped node's file system.
func (c *cluster) fill() (makeRoom func()) {
	p := c.nodes[cramped]
	var fs syscall.Statfs_t
	must(syscall.Statfs(p.dir, &fs))
	used := (fs.Blocks - fs.Bfree) * uint64(fs.Bsize)
	system("", "mount", "-o", fmt.Sprint("remount,size=", used+20<<20), p.dir)
	ballast := filepath.Join(p.dir, "ballast")
	c.expect(0, "the audit fills the disk", os.WriteFile(ballast, make([]byte, 21<<20), 0o600) != nil, true)
	return func() { system("", "mount", "-o", "remount,size=2g", p.dir) }
}

// fullDisks fills a producer's file system, and gives an empty relay a limit below the history's size.
func (c *cluster) fullDisks() {
	p, relay := c.nodes[cramped], c.nodes[c.relays(1)[0]]
	for range 20 {
		c.nodes[scripted].emit(1_500_000)
	}
	relay.kill()
	relayHasRoom := c.outage(false, relay.index)
	relay.wipe()
	relay.start("--disk-limit-mb", "24")

	hasRoom := c.outage(false, cramped)
	makeRoom := c.fill()

	id := c.nodes[scripted].emit(500_000)
	c.eventually(3, p.String()+" says that it cannot save", func() any { return p.hasNote("cannot_save") }, true)
	c.eventually(3, relay.String()+" says that it has no room", func() any {
		return relay.hasNote("cannot_save") || relay.hasNote("producer_over_share")
	}, true)
	c.expect(1, "a full disk serves a block that it could not save", p.holds(id) == "yes", false)
	c.expect(2, "a full disk denies a confirmed block", p.fetch(id).Code == "not_found", false)
	pause(c.ctx, 2000)
	p.kill()
	p.start() // on a disk that is still full
	pause(c.ctx, 3000)

	makeRoom()
	hasRoom()
	relay.kill()
	relay.start()
	relayHasRoom()
}
