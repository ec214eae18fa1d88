package scenario

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/BurntSushi/toml"
)

// Override applies KEY=VALUE, such as votes.rate=0, as a file that extends s would. A value that is
// not TOML is taken as text, so a time needs no quotes. It does not validate the result.
func (s *Scenario) Override(setting string) error {
	key, value, found := strings.Cut(setting, "=")
	if !found || strings.EqualFold(strings.TrimSpace(key), "extends") {
		return fmt.Errorf("%q does not set a key of the scenario, as duration=15s or votes.rate=0 do", setting)
	}
	if toml.Unmarshal([]byte("value="+value), new(map[string]any)) != nil {
		value = strconv.Quote(value)
	}
	if err := (&file{text: key + "=" + value}).applyTo(s); err != nil {
		return fmt.Errorf("%q: %w", setting, err)
	}
	return nil
}
