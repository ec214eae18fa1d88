package larkcast_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

func TestANameInAnotherUnicodeFormIsNamedAsTheCause(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net := nodetest.New(t, 2)
		net.Network.Name = "r\u00e9seau"
		net.Write()
		net.Members[0].Start()
		net.Network.Name = "re\u0301seau"
		net.Write()
		stray := net.Members[1].Start()
		time.Sleep(10 * time.Second)
		status, err := stray.Status()
		if must(t, err); !slices.ContainsFunc(status.Notes, func(n larkcast.Note) bool {
			return n.Code == "wrong_network" && strings.Contains(n.Text, `"re\u0301seau"`) && strings.Contains(n.Text, "Unicode")
		}) {
			t.Errorf("it has the notes %v", status.Notes)
		}
	})
}
