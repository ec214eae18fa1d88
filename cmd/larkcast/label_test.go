package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

func TestALabelAndAFileNameNeedNotBeUTF8(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("other systems refuse such a name")
	}
	const label = "\x01\x90"
	m, file := nodetest.Running(t, 1)[0], filepath.Join(t.TempDir(), "block\xff")
	m.Serve()
	must(t, os.WriteFile(file, []byte("body"), 0o600))
	if out, err := exec.Command("larkcast", "publish", "--data", m.Config.DataDir, "--label", label, file).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	if b, err := m.Fetch(larkcast.BlockID{Producer: m.Key(), Seq: 1}); err != nil || b.Label != label {
		t.Fatalf("the label is %q: %v", b.Label, err)
	}
}
