package datadir

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/larkcast/larkcast/internal/proto/ident"
)

func TestAnEditedMembersFileCannotListAKeyThatAnybodyHas(t *testing.T) {
	for _, lists := range []string{
		`"producers":["%s"],"voters":[]`, `"producers":[],"voters":["%s"]`, `"producers":[],"voters":["` + ident.KeyOf(sampleKey).String() + `"],"former":["%s"]`,
	} {
		dir := t.TempDir()
		must(t, os.WriteFile(filepath.Join(dir, MembersFile), fmt.Appendf(nil, `{"network":"test",`+lists+`}`, ident.Key{}), 0o600))
		for range 2 {
			if _, err := Members(dir, "test"); err == nil || !strings.Contains(err.Error(), "anybody could sign") {
				t.Errorf("%s gives %v", lists, err)
			}
		}
	}
}
