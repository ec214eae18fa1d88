package datadir

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/larkcast/larkcast/internal/core/mesh/bandwidth"
)

// ratesFormat has bytes a second. Earlier releases neither write nor read its last line.
const ratesFormat = "up %d\ndown %d\nceiling %d\nconfigured %d\n"

// Rates returns what SaveRates wrote, or zeros if there is no such file.
func Rates(dir string) (bandwidth.Memory, error) {
	var up, down, ceiling, configured uint64
	err := readChecked(filepath.Join(dir, RatesFile), func(content []byte) error {
		_, err := fmt.Sscanf(string(content)+"configured 0\n", ratesFormat, &up, &down, &ceiling, &configured)
		return err
	})
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return bandwidth.Memory{}, nil
	case err != nil:
		return bandwidth.Memory{}, err
	}
	return bandwidth.Memory{Up: float64(up), Down: float64(down), Ceiling: float64(ceiling), Configured: float64(configured)}, nil
}

// SaveRates replaces what the node has learnt of its link.
func SaveRates(dir string, m bandwidth.Memory) error {
	return writeChecked(filepath.Join(dir, RatesFile), fmt.Appendf(nil, ratesFormat, uint64(m.Up), uint64(m.Down), uint64(m.Ceiling), uint64(m.Configured)))
}
