package larkcast

import (
	"errors"
	"fmt"
	"io/fs"
	"syscall"
	"testing"

	"github.com/larkcast/larkcast/internal/storage/durable"
)

func TestAFullDiskHasOneKindOfErrorWhicheverFileItRefuses(t *testing.T) {
	for _, errno := range []syscall.Errno{syscall.ENOSPC, syscall.EDQUOT} {
		refused := fmt.Errorf("saving the members: %w", &fs.PathError{Op: "write", Path: "members", Err: errno})
		if err := translate(refused); !errors.Is(err, ErrDiskFull) {
			t.Errorf("%v is not ErrDiskFull", err)
		}
		for _, other := range []error{durable.ErrUnknown, ErrSigner} {
			if err := translate(errors.Join(refused, other)); errors.Is(err, ErrDiskFull) {
				t.Errorf("%v is ErrDiskFull", err)
			}
		}
	}
}
