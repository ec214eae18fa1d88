package larkcast

import (
	"testing"

	"github.com/larkcast/larkcast/internal/storage/answers"
)

func TestABodyIsCopiedUnlessItIsGivenAway(t *testing.T) {
	for _, noCopy := range []bool{false, true} {
		d := Draft{Body: []byte("block"), Retry: true, NoCopy: noCopy}
		if body := new(Node).requestOf(d, new(answers.Attempt)).Body; (&body[0] == &d.Body[0]) != noCopy || string(body) != "block" {
			t.Errorf("with NoCopy %v the core got %q at %p, for a draft's at %p", noCopy, body, body, d.Body)
		}
	}
}
