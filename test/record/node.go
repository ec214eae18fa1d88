package main

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// node is a data folder and the `larkcast node` process that runs in it.
type node struct {
	w        *world
	index    int
	dir, key string
	flags    []string
	http     *http.Client
	old      atomic.Bool // it runs the earlier release

	judgeDown atomic.Bool

	busy     sync.Mutex // held by the fault that acts on the node, which alone uses the fields below
	process  *os.Process
	exited   context.Context
	stopping atomic.Bool
	watcher  sync.WaitGroup
}

func newNode(w *world, index int) *node {
	dir := filepath.Join(w.dir, fmt.Sprint("n", index))
	dial := func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "unix", filepath.Join(dir, "api.sock"))
	}
	return &node{w: w, index: index, dir: dir, http: &http.Client{Transport: &http.Transport{DialContext: dial, MaxIdleConnsPerHost: 8}}}
}

func (n *node) binary() string {
	if n.old.Load() {
		return *oldFlag
	}
	return *binaryFlag
}

// start runs the node, with the clients that last as long as its process. It returns once the API answers.
func (n *node) start() {
	n.watcher.Wait() // Or its last request may reach the new process, and be recorded out of order.
	w := n.w
	logFile, err := os.OpenFile(n.dir+".log", os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	must(err)
	defer logFile.Close()
	l := &life{Node: n.index, Old: n.old.Load(), From: w.now(), To: forever, Listening: forever}
	w.edit(func(r *record) { r.Lives = append(r.Lives, l) })
	fmt.Fprintln(logFile, "== starting at", l.From)
	cmd := exec.Command(n.binary(), append([]string{"node"}, n.flags...)...)
	cmd.Stderr = logFile
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true} // Or the kernel wakes a paused node when the shell ends.
	must(cmd.Start())
	alive, exit := context.WithCancel(context.Background())
	n.process, n.exited = cmd.Process, alive
	n.stopping.Store(false)
	go func() {
		defer exit()
		err := cmd.Wait()
		w.edit(func(*record) {
			l.To = w.now()
			if !n.stopping.Load() || cmd.ProcessState.ExitCode() > 0 {
				l.Crash = fmt.Sprint("it ended: ", err)
			}
		})
	}()
	for n.status().status == 0 && w.now() < l.From+recovery && pause(alive, 10*time.Millisecond) {
	}
	n.watcher.Go(func() { n.watch(alive, l) })
	go n.hearVotes(alive, l)
	go n.witness(alive)
	if slices.Contains(cmd.Args, "--topics") {
		for _, topic := range topics {
			go n.hearMessages(alive, l, topic)
		}
	}
}

func (n *node) status() answer { return n.call(recovery, http.MethodGet, "/v1/status", nil) }

// denies reports whether the node says that it lacks a block. Nobody has that block, so asking starts no fetch.
func (n *node) denies() bool {
	status := n.call(recovery, http.MethodGet, "/v1/blocks/"+n.w.keys[0]+"/1000000", nil).status
	return status == http.StatusNotFound || status == http.StatusGone
}

// errors returns the lines of the node's log that tell of a bug.
func (n *node) errors() (lines []string) {
	text, err := os.ReadFile(n.dir + ".log")
	must(err)
	for line := range strings.Lines(string(text)) {
		if tellsOfABug(line) {
			lines = append(lines, fmt.Sprintf("node %d: %.300s", n.index, strings.TrimSpace(line)))
		}
	}
	return lines
}

// tellsOfABug is true of a panic, even a recovered one, of a race, and of any error but the one that a lost disk explains.
func tellsOfABug(line string) bool {
	return strings.Contains(line, "panic") || strings.Contains(line, "DATA RACE") ||
		strings.Contains(line, "level=ERROR") && !strings.Contains(line, "a block of this node is lost")
}

// watch records the status ten times a second.
func (n *node) watch(alive context.Context, l *life) {
	starting := true
	for more := true; more; more = pause(alive, 100*time.Millisecond) {
		s := sight{Node: n.index, Denied: starting && n.denies()}
		s.From = n.w.now()
		got := n.status()
		if got.status != http.StatusOK {
			continue
		}
		s.To, s.Ready, s.Up, s.Down = n.w.now(), got.Ready, got.Traffic.Up, got.Traffic.Down
		for _, head := range got.Heads {
			s.Heads[slices.Index(n.w.keys[:], head.Producer)] = head.Seq
		}
		s.TCP, starting = got.Transport == "tcp", starting && !got.Ready
		for _, topic := range got.Topics {
			if topic.Subscribed && slices.Contains(subnets, topic.Name) {
				s.Subnets = append(s.Subnets, topic.Name)
			}
		}
		for _, note := range got.Notes {
			s.Notes = append(s.Notes, note.Code)
		}
		// Some of the regained may be from before the start, and so not in the sum.
		lost := got.Drops["slow_vote_reader"] - max(0, got.Events["votes_regained"]-got.Drops["vote_before_start"])
		for cause, count := range got.Drops {
			if strings.HasPrefix(cause, "vote_") && cause != "vote_request_limit" && cause != "vote_before_start" {
				lost += count
			}
		}
		n.w.edit(func(r *record) {
			r.Sights, l.Counted, l.Uncounted, l.Events = append(r.Sights, s), lost, got.Votes.Uncounted, got.Events
		})
	}
}

// signal needs no check, since a process that has ended by itself is in the record as a crash.
func (n *node) signal(s syscall.Signal) { _ = n.process.Signal(s) }

// stop returns when the process has ended. One that does not is made to print its stacks, and so counts as crashed.
func (n *node) stop(s syscall.Signal) {
	n.stopping.Store(true)
	n.signal(s)
	if pause(n.exited, recovery) {
		n.signal(syscall.SIGQUIT)
		<-n.exited.Done()
	}
}

// backUp copies the folder of a stopped node.
func (n *node) backUp() {
	must(os.RemoveAll(n.dir + ".old"))
	system("", "cp", "-a", n.dir, n.dir+".old")
}

// rollBack gives a stopped node its last backup.
func (n *node) rollBack() {
	must(os.RemoveAll(n.dir))
	system("", "cp", "-a", n.dir+".old", n.dir)
}

// wipe leaves a stopped node nothing but its key.
func (n *node) wipe() {
	system("", "find", n.dir, "-mindepth", "1", "-not", "-name", "node.key", "-delete")
}
