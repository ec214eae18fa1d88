package httpapi

import (
	"context"
	"errors"
	"math"
	"net"
	"os"
	"path/filepath"
	"sync"
	"syscall"

	"github.com/larkcast/larkcast/internal/host/datadir"
	"github.com/larkcast/larkcast/internal/storage/state"
)

// maxSocketPath is the longest path that a Unix socket's address holds on every supported system.
const maxSocketPath = 103

// spareFile is empty. It holds the socket's inode while no node runs, since a full disk may give no other.
const spareFile = ".api.spare"

// ListenUnix opens the API's socket in a data folder that the caller has locked, in place of any
// that a crash left. It works on a full disk.
func ListenUnix(dir string) (net.Listener, error) {
	path, spare := filepath.Join(dir, datadir.SocketFile), filepath.Join(dir, spareFile)
	if err := errors.Join(os.RemoveAll(path), os.RemoveAll(spare)); err != nil {
		return nil, err
	}
	l, err := viaShortPath(path, listenPrivately)
	// An earlier release leaves no spare. The store takes its reserve back once pruning has made room.
	if errors.Is(err, syscall.ENOSPC) && os.Remove(filepath.Join(dir, datadir.StoreDir, state.ReserveFile)) == nil {
		l, err = viaShortPath(path, listenPrivately)
	}
	if err != nil {
		return nil, err
	}
	return unixListener{l, sync.OnceFunc(func() {
		os.Remove(path)
		_ = os.WriteFile(spare, nil, 0o600) // the next start does without it
	})}, nil
}

// listenPrivately restricts a socket to its owner before it listens, so that there is no moment at which another user could connect.
func listenPrivately(path string) (net.Listener, error) {
	syscall.ForkLock.RLock()
	fd, err := syscall.Socket(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
	if err == nil {
		syscall.CloseOnExec(fd)
	}
	syscall.ForkLock.RUnlock()
	if err != nil {
		return nil, os.NewSyscallError("socket", err)
	}
	socket := os.NewFile(uintptr(fd), path)
	defer socket.Close()
	if err := syscall.Bind(fd, &syscall.SockaddrUnix{Name: path}); err != nil {
		return nil, &os.PathError{Op: "bind", Path: path, Err: err}
	}
	if err := os.Chmod(path, 0o600); err != nil {
		return nil, err
	}
	if err := syscall.Listen(fd, math.MaxUint16); err != nil { // the system lowers the backlog to its limit
		return nil, os.NewSyscallError("listen", err)
	}
	return net.FileListener(socket)
}

type unixListener struct {
	net.Listener
	unlink func()
}

// Close closes the socket first, since an open one keeps its inode.
func (l unixListener) Close() error {
	defer l.unlink()
	return l.Listener.Close()
}

// DialUnix connects to the API of the node that runs in a data folder.
func DialUnix(ctx context.Context, dir string) (net.Conn, error) {
	return DialSocket(ctx, filepath.Join(dir, datadir.SocketFile))
}

// sendBuffer lets a usual block leave in one write. With less, both ends wait for a processor again after each 200 KB.
const sendBuffer = 2 << 20

// DialSocket connects to a Unix socket, however long its path.
func DialSocket(ctx context.Context, path string) (net.Conn, error) {
	return viaShortPath(path, func(path string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialUnix(ctx, "unix", nil, &net.UnixAddr{Net: "unix", Name: path})
		if err != nil {
			return nil, err
		}
		_ = conn.SetWriteBuffer(sendBuffer) // the system may allow less, which is only slower
		return conn, nil
	})
}

// viaShortPath calls use with a name for a socket that fits in an address: its own, or else one
// through a passing link to its folder.
func viaShortPath[T any](path string, use func(path string) (T, error)) (none T, err error) {
	if path, err = filepath.Abs(path); err != nil {
		return none, err
	}
	if len(path) <= maxSocketPath {
		return use(path)
	}
	short, err := os.MkdirTemp("/tmp", "larkcast") // not TMPDIR, which may be long too
	if err != nil {
		return none, err
	}
	defer os.RemoveAll(short)
	link := filepath.Join(short, "data")
	if err := os.Symlink(filepath.Dir(path), link); err != nil {
		return none, err
	}
	return use(filepath.Join(link, filepath.Base(path)))
}
