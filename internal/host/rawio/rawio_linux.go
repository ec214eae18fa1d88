package rawio

import (
	"io"
	"net"
	"os"
	"syscall"
	"time"
	"unsafe"

	"github.com/larkcast/larkcast/internal/host/processors"
)

// Conn returns a stream socket whose reads and writes leave the monitor asleep. It returns any other c as it is.
func Conn(c net.Conn) net.Conn {
	if socket, ok := c.(syscall.Conn); ok {
		if raw, err := socket.SyscallConn(); err == nil {
			return &conn{c, stream{raw: raw, wrap: func(op string, errno syscall.Errno) error {
				return &net.OpError{Op: op, Net: c.LocalAddr().Network(), Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: os.NewSyscallError(op, errno)}
			}}}
		}
	}
	return c
}

type conn struct {
	net.Conn
	stream stream
}

func (c *conn) Read(b []byte) (int, error)  { return c.stream.Read(b) }
func (c *conn) Write(b []byte) (int, error) { return c.stream.Write(b) }

// Pipe is Conn for an end of a pipe. It returns one that Go's poller does not know as it is.
func Pipe(f *os.File) io.ReadWriter {
	raw, err := f.SyscallConn()
	if err != nil || f.SetDeadline(time.Time{}) != nil {
		return f
	}
	return &stream{raw: raw, wrap: func(op string, errno syscall.Errno) error { return &os.PathError{Op: op, Path: f.Name(), Err: errno} }}
}

// OwnStdout is Pipe for the standard output, which it makes non-blocking. So no other process may share that, and it is called once.
func OwnStdout() io.Writer {
	if syscall.SetNonblock(syscall.Stdout, true) != nil {
		return os.Stdout
	}
	return Pipe(os.NewFile(uintptr(syscall.Stdout), os.Stdout.Name()))
}

// stream is a descriptor that does not block.
type stream struct {
	raw syscall.RawConn
	// wrap returns the error that the standard library would.
	wrap func(op string, errno syscall.Errno) error
	// inBody says that the last read has brought bodyRead bytes, so that more are likely to follow.
	inBody bool
}

const bodyRead = 4096

func (s *stream) Read(b []byte) (n int, err error) {
	if len(b) == 0 {
		return 0, nil
	}
	var errno syscall.Errno
	err = s.raw.Read(func(fd uintptr) bool {
		n, errno = transfer(syscall.SYS_READ, fd, b)
		if errno == syscall.EAGAIN && s.inBody && processors.Crowded() {
			processors.Nap() // the sender refills the socket at once, and the poller would queue this goroutine behind all
			n, errno = transfer(syscall.SYS_READ, fd, b)
		}
		s.inBody = n >= bodyRead
		return errno != syscall.EAGAIN
	})
	if err = s.failure("read", err, errno); err == nil && n == 0 {
		err = io.EOF
	}
	return n, err
}

func (s *stream) Write(b []byte) (n int, err error) {
	var errno syscall.Errno
	err = s.raw.Write(func(fd uintptr) bool {
		for errno = 0; errno == 0 && n < len(b); {
			var more int
			more, errno = transfer(syscall.SYS_WRITE, fd, b[n:])
			n += more
		}
		return errno != syscall.EAGAIN
	})
	return n, s.failure("write", err, errno)
}

// transfer is never interrupted, since it does not block.
func transfer(call, fd uintptr, b []byte) (int, syscall.Errno) {
	n, _, errno := syscall.RawSyscall(call, fd, uintptr(unsafe.Pointer(&b[0])), uintptr(len(b)))
	if errno != 0 {
		return 0, errno
	}
	return int(n), 0
}

func (s *stream) failure(op string, waiting error, errno syscall.Errno) error {
	if waiting != nil || errno == 0 {
		return waiting
	}
	return s.wrap(op, errno)
}

// WakeMonitor is for a goroutine that has run long or is about to. The monitor is what preempts it,
// and what polls the network while no processor is idle. It stays awake until they all are.
func WakeMonitor() { _, _, _ = syscall.Syscall(syscall.SYS_GETPID, 0, 0, 0) }
