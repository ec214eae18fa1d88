package rawio_test

import (
	"bytes"
	"io"
	"net"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/net/nettest"

	"github.com/larkcast/larkcast/internal/host/rawio"
)

func TestAConnKeepsTheContractOfPackageNet(t *testing.T) {
	nettest.TestConn(t, func() (a, b net.Conn, stop func(), err error) {
		l, err := net.Listen("unix", filepath.Join(t.TempDir(), "s"))
		if err != nil {
			return nil, nil, nil, err
		}
		defer l.Close()
		if a, err = net.Dial("unix", l.Addr().String()); err != nil {
			return nil, nil, nil, err
		}
		if b, err = l.Accept(); err != nil {
			return nil, nil, nil, err
		}
		return rawio.Conn(a), rawio.Conn(b), func() { a.Close(); b.Close() }, nil
	})
}

func TestAPipeCarriesMoreThanItHolds(t *testing.T) {
	r, w, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer r.Close()
	sent := bytes.Repeat([]byte("report "), 1<<17)
	go func() {
		defer w.Close()
		_, _ = rawio.Pipe(w).Write(sent) // the reader finds what is missing
	}()
	if got, err := io.ReadAll(rawio.Pipe(r)); err != nil || !bytes.Equal(got, sent) {
		t.Fatalf("read %d of %d bytes: %v", len(got), len(sent), err)
	}
}
