package strictjson

import (
	"strings"
	"testing"
)

func TestAByteOrderMarkIsPassedOverAtTheStartOnly(t *testing.T) {
	for text, taken := range map[string]bool{"\ufeff[1]\r\n": true, "[1]": true, "[1]\ufeff": false, "\ufeff": false} {
		var inMemory, streamed []int
		first, second := Unmarshal([]byte(text), &inMemory), Read(strings.NewReader(text), &streamed)
		if (first == nil) != taken || (second == nil) != taken || taken && len(inMemory)+len(streamed) != 2 {
			t.Errorf("%q gives %v, %v and %v, %v", text, inMemory, first, streamed, second)
		}
	}
}
