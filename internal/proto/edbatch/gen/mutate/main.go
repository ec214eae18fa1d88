// Command mutate plants bugs in package edbatch, one at a time, and fails unless its tests catch each.
// It changes no file. It tests the kernel that the processor and GODEBUG choose:
//
//	go run -C internal/proto/edbatch/gen ./mutate [-drop N [-in AVX2]]
package main

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"regexp"
	"runtime"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

const (
	packageDir = ".."
	assembly   = "kernel_amd64.s"
)

// mutant replaces every match of a pattern in one file.
type mutant struct {
	name, file           string
	pattern, replacement string
	// symptom is what the failing tests must print.
	symptom string
}

func main() {
	drop := flag.Int("drop", 0, "in place of the listed bugs, leave out `N` random vector instructions, one at a time")
	in := flag.String("in", "IFMA", "the `kernel` to leave them out of")
	flag.Parse()
	mutants := planted
	if *drop > 0 {
		mutants = dropped(*drop, *in)
	}
	var missed atomic.Int32
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, m := range mutants {
		group.Go(func() error {
			caught, err := m.try()
			if err != nil {
				return fmt.Errorf("%s: %w", m.name, err)
			}
			if !caught {
				missed.Add(1)
				fmt.Println("MISSED:", m.name)
			}
			return nil
		})
	}
	err := group.Wait()
	if err != nil {
		log.Fatal(err)
	}
	fmt.Printf("the tests caught %d of %d bugs\n", len(mutants)-int(missed.Load()), len(mutants))
	if missed.Load() > 0 {
		os.Exit(1)
	}
}

// dropped returns n mutants that each lack one instruction. A few may be harmless, such as one that
// lacks a carry which was not needed.
func dropped(n int, kernel string) (mutants []mutant) {
	source, err := os.ReadFile(filepath.Join(packageDir, assembly))
	if err != nil {
		log.Fatal(err)
	}
	inKernel := false
	for i, line := range strings.Split(string(source), "\n") {
		if strings.HasPrefix(line, "TEXT") {
			inKernel = strings.Contains(line, kernel)
		}
		if inKernel && strings.HasPrefix(line, "\tV") && line != "\tVZEROUPPER" {
			name := fmt.Sprintf("without line %d, %s", i+1, strings.Join(strings.Fields(line), " "))
			// A pattern can count only to 1,000.
			earlierLines := strings.Repeat(`(?:.*\n){1000}`, i/1000) + fmt.Sprintf(`(?:.*\n){%d}`, i%1000)
			mutants = append(mutants, mutant{name, assembly, `\A(` + earlierLines + `).*`, "$1", ""})
		}
	}
	rand.Shuffle(len(mutants), reflect.Swapper(mutants))
	return mutants[:min(n, len(mutants))]
}

// try reports whether the tests fail on the mutant, with its symptom.
func (m mutant) try() (caught bool, err error) {
	dir, err := os.MkdirTemp("", "mutant")
	if err != nil {
		return false, err
	}
	defer os.RemoveAll(dir)
	overlay, err := m.writeOverlay(dir)
	if err != nil {
		return false, err
	}
	tests := filepath.Join(dir, "tests")
	output, err := exec.Command("go", "test", "-C", packageDir, "-c", "-vet=off", "-overlay", overlay, "-o", tests).CombinedOutput()
	if err != nil {
		return false, fmt.Errorf("it does not build: %w\n%s", err, output)
	}
	output, err = exec.Command(tests, "-test.timeout=2m", fmt.Sprint("-test.failfast=", m.symptom == "")).CombinedOutput()
	var failed *exec.ExitError
	if errors.As(err, &failed) {
		return strings.Contains(string(output), m.symptom), nil
	}
	return false, err
}

// writeOverlay writes the changed file, and the file that tells the go command to use it.
func (m mutant) writeOverlay(dir string) (path string, err error) {
	original, err := filepath.Abs(filepath.Join(packageDir, m.file))
	if err != nil {
		return "", err
	}
	source, err := os.ReadFile(original)
	if err != nil {
		return "", err
	}
	pattern := regexp.MustCompile(m.pattern)
	if !pattern.Match(source) {
		return "", errors.New("its pattern no longer matches")
	}
	changed := filepath.Join(dir, m.file)
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{original: changed}})
	if err != nil {
		return "", err
	}
	path = filepath.Join(dir, "overlay.json")
	return path, errors.Join(
		os.WriteFile(changed, pattern.ReplaceAll(source, []byte(m.replacement)), 0o600),
		os.WriteFile(path, overlay, 0o600),
	)
}
