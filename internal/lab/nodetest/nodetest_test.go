package nodetest_test

import (
	"net"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

func TestAMemberWaitsForAPortThatIsHeldForAMoment(t *testing.T) {
	m := nodetest.New(t, 2).Members[0]
	held, err := net.ListenPacket("udp", m.Config.Listen)
	nodetest.Must(t, err)
	time.AfterFunc(time.Second, func() { held.Close() })
	m.Start()
}
