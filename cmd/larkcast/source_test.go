package main

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

func TestABuilderThatDiesPublishesNothing(t *testing.T) {
	m := nodetest.Running(t, 1)[0]
	m.Serve()
	for i, stream := range []string{"--stream=true", "--stream=false"} {
		publish := func(builder string) ([]byte, error) {
			return exec.Command("larkcast", "publish", "--data", m.Config.DataDir, stream, "--exec", builder).CombinedOutput()
		}
		for _, builder := range []string{"exit 1", "printf half; exit 1", "head -c 2000000 /dev/zero; kill -9 $$"} {
			if said, err := publish(builder); err == nil || !strings.Contains(string(said), "the builder failed") {
				t.Errorf("%s %q: %v: %s", stream, builder, err, said)
			}
		}
		whole := fmt.Sprint("whole", i)
		_, err := publish("printf " + whole)
		must(t, err)
		if b, err := m.Fetch(larkcast.BlockID{Producer: m.Key(), Seq: uint64(i + 1)}); err != nil || string(b.Body) != whole {
			t.Fatalf("block %d is %.20q: %v", i+1, b.Body, err)
		}
	}
}
