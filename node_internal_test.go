package larkcast

import (
	"errors"
	"fmt"
	"io/fs"
	"syscall"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/storage/answers"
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

func TestAGrowingAddressBookIsWrittenWithinOneLook(t *testing.T) {
	var s rememberer
	var writes []time.Duration
	for now := firstRemembering; now <= time.Hour; now += firstRemembering {
		if s.due(now == 30*time.Minute) && now > 29*time.Minute {
			writes = append(writes, now)
		}
	}
	if len(writes) > 8 || writes[0] != 30*time.Minute {
		t.Errorf("it writes at %v", writes)
	}
}

func TestABodyIsCopiedUnlessItIsGivenAway(t *testing.T) {
	for _, noCopy := range []bool{false, true} {
		d := Draft{Body: []byte("block"), Retry: true, NoCopy: noCopy}
		if body := new(Node).requestOf(d, new(answers.Attempt)).Body; (&body[0] == &d.Body[0]) != noCopy || string(body) != "block" {
			t.Errorf("with NoCopy %v the core got %q at %p, for a draft's at %p", noCopy, body, body, d.Body)
		}
	}
}
