package main

import (
	"cmp"
	"context"
	"crypto"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/shirou/gopsutil/v4/process"
	"golang.org/x/sys/unix"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/service/client"
	"github.com/larkcast/larkcast/internal/service/daemon"
	"github.com/larkcast/larkcast/internal/service/httpapi"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// keptBytes is how much of its newest segments a node keeps whole.
const keptBytes = 1 << 30

func producerKey(i int) ed25519.PrivateKey {
	seed := sha256.Sum256(fmt.Appendf(nil, "producer %d", i))
	return ed25519.NewKeyFromSeed(seed[:])
}

func publicKey(i int) larkcast.Key { return larkcast.Key(producerKey(i)[ed25519.SeedSize:]) }

func address(port int) string { return "127.0.0.1:" + strconv.Itoa(port) }

// runNode is `larkcast node`, with its share of the producers' keys in memory.
func runNode(index int, root string) error {
	var signers []crypto.Signer
	for i := index; i < *producers; i += *nodes {
		signers = append(signers, producerKey(i))
	}
	return daemon.Run(context.Background(), daemon.Config{
		Pprof: true, Processors: min(runtime.GOMAXPROCS(0), daemon.Processors), Memory: daemon.Memory,
		Node: larkcast.Config{
			DataDir: filepath.Join(root, strconv.Itoa(index)), NetworkFile: filepath.Join(root, "network.toml"), Listen: address(*firstPort + index), NoPortMapping: true,
			Signers: signers, Logger: slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelError})),
		},
	})
}

type node struct {
	*client.Client
	http    http.Client // for publishes, which the client would repeat
	dir     string
	command *exec.Cmd
}

type network struct {
	nodes []*node
	root  string
	port  int // the first
}

// start returns once all nodes are ready. Close the network even if it fails.
func (n *network) start(ctx context.Context) (err error) {
	if n.root, err = os.MkdirTemp(*parent, "overload"); err != nil {
		return err
	}
	var voter larkcast.Key
	for i := range *nodes {
		dir := filepath.Join(n.root, strconv.Itoa(i))
		if voter, err = larkcast.Init(dir); err != nil {
			return err
		}
		dial := func(ctx context.Context, _, _ string) (net.Conn, error) { return httpapi.DialUnix(ctx, dir) }
		n.nodes = append(n.nodes, &node{Client: client.Unix(dir), dir: dir, http: http.Client{Transport: &http.Transport{
			DialContext: dial, MaxIdleConnsPerHost: maxCalls, ExpectContinueTimeout: time.Minute,
		}}})
	}
	var keys []string
	for i := range *producers {
		keys = append(keys, publicKey(i).String())
	}
	settings := fmt.Sprintf("name = 'overload'\nconfirmations = 2\nproducers = ['%s']\nvoters = ['%s']\nbootstrap = ['%s']\n", strings.Join(keys, "', '"), voter, address(n.port))
	if largest() > 16<<20 {
		settings += fmt.Sprintf("max_block_bytes = %d\n", largest())
	}
	settings += "[limits]\nblocks_per_second = 100000\nblock_bytes_per_second = 1e10\n"
	if err := os.WriteFile(filepath.Join(n.root, "network.toml"), []byte(settings), 0o600); err != nil {
		return err
	}
	for i, node := range n.nodes {
		if err := node.start(i, n.port, n.root); err != nil {
			return err
		}
	}
	deadline := time.Now().Add(starting)
	for i, node := range n.nodes {
		for err := node.Ready(ctx); err != nil; err = node.Ready(ctx) {
			if time.Sleep(50 * time.Millisecond); time.Now().After(deadline) {
				return fmt.Errorf("node %d: %w", i, err)
			}
		}
	}
	return nil
}

func (n *node) start(index, port int, root string) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	sets := strings.Fields(*cores)
	line := []string{"-c", sets[index%len(sets)]}
	if *slowSync > 0 {
		const syncs = "fsync,fdatasync"
		line = append(line, "strace", "-DDf", "--seccomp-bpf", "-o", os.DevNull, "-e", "trace="+syncs, "-e", fmt.Sprintf("inject=%s:delay_enter=%d", syncs, slowSync.Microseconds()))
	}
	line = append(append(append(line, self), os.Args[1:]...), "-port", strconv.Itoa(port), "-node", strconv.Itoa(index), root)
	n.command = exec.Command("taskset", line...)
	n.command.Stderr, n.command.SysProcAttr = os.Stderr, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return n.command.Start()
}

func (n *network) close() error {
	for _, node := range n.nodes {
		if node.Close(); node.command != nil && node.command.Process != nil {
			_, _ = node.command.Process.Kill(), node.command.Wait() // which reports the kill
		}
	}
	return os.RemoveAll(n.root)
}

// stutter makes the node slower than the others, as a busy host would.
func (n *node) stutter(until time.Time) (err error) {
	const period = 20 * time.Millisecond
	for pause := time.Duration(*stopped * float64(period)); pause > 0 && err == nil && time.Now().Before(until); time.Sleep(period - pause) {
		err = n.command.Process.Signal(syscall.SIGSTOP)
		time.Sleep(pause)
		err = errors.Join(err, n.command.Process.Signal(syscall.SIGCONT))
	}
	return err
}

// usage returns the node's processor time so far, and the memory that it has now.
func (n *node) usage() (cpu time.Duration, megabytes uint64, err error) {
	p := &process.Process{Pid: int32(n.command.Process.Pid)}
	times, err := p.Times()
	if err != nil {
		return 0, 0, err
	}
	memory, err := p.MemoryInfo()
	if err != nil {
		return 0, 0, err
	}
	return time.Duration((times.User + times.System) * float64(time.Second)), memory.RSS / 1e6, nil
}

// hollow frees the room of the segments that nobody reads: a node would take their blocks for lost. Peers read the newest.
// The store's scan reads the oldest blocks of one key, which lie among those of all the others.
func (n *node) hollow() error {
	var segments []string // in the order of their numbers
	err := filepath.WalkDir(n.dir, func(path string, _ fs.DirEntry, _ error) error {
		if strings.HasSuffix(path, ".seg") {
			segments = append(segments, path)
		}
		return nil
	})
	var stat unix.Stat_t
	scanned := store.ScannedWithin(starting+settling+*duration+draining) * int64(*producers)
	for ; scanned > 0 && len(segments) > 0 && err == nil; segments = segments[1:] {
		err = unix.Stat(segments[0], &stat)
		scanned -= stat.Size
	}
	for i, kept := len(segments)-1, int64(0); i >= 0 && err == nil; i-- {
		if err = unix.Stat(segments[i], &stat); err != nil || stat.Size > 0 && stat.Blocks == 0 {
			break
		}
		if kept += stat.Size; kept > keptBytes {
			err = punch(segments[i], stat.Size)
		}
	}
	return err
}

func punch(path string, size int64) error {
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	return errors.Join(unix.Fallocate(int(f.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 0, size+1<<20), f.Close())
}

// profile takes the node's profiles and its status, once or for each line that is printed.
func (n *node) profile(from, until time.Time) (err error) {
	time.Sleep(time.Until(from))
	for i := 0; err == nil && (i == 0 || time.Until(until) >= max(*every, time.Second)); i++ {
		seconds := max(1, cmp.Or(*every, time.Until(until))/time.Second)
		err = errors.Join(n.download(fmt.Sprintf("/debug/pprof/profile?seconds=%d", seconds), i, "cpu"),
			n.download("/debug/pprof/heap", i, "heap"), n.download("/v1/status", i, "json"))
	}
	return err
}

// download writes the answer to a request into the folder of profiles.
func (n *node) download(path string, interval int, kind string) error {
	answer, err := n.http.Get("http://node" + path)
	if err != nil {
		return err
	}
	defer answer.Body.Close()
	content, err := io.ReadAll(answer.Body)
	return errors.Join(err, os.WriteFile(filepath.Join(*profiles, fmt.Sprintf("node%s-%d.%s", filepath.Base(n.dir), interval, kind)), content, 0o644))
}
