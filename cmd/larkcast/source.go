package main

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"sync"
)

// blockSource is where a publish reads its block. Only io.EOF says that the block is whole.
type blockSource interface {
	fs.File
	Name() string
}

func (c *publishCommand) open() (_ blockSource, err error) {
	if c.Exec {
		return startBuilder(c.File)
	}
	file := os.Stdin
	if c.File != "-" {
		if file, err = os.Open(c.File); err != nil {
			return nil, err
		}
	}
	info, err := file.Stat()
	if err == nil && c.Stream && !info.Mode().IsRegular() {
		err = errors.New("--stream takes no pipe, since that ends alike if its writer crashes: run the builder with --exec")
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// builder is the output of a shell command. It ends in an error unless the command succeeds.
type builder struct {
	fs.File
	wait func() error
}

func startBuilder(line string) (blockSource, error) {
	output, input, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer input.Close()
	command := exec.Command("bash", "--posix", "--norc", "-o", "pipefail", "-c", line) // a startup file could print into the block
	command.Stdin, command.Stdout, command.Stderr = os.Stdin, input, os.Stderr
	if err := command.Start(); err != nil {
		return nil, errors.Join(err, output.Close())
	}
	return builder{output, sync.OnceValue(command.Wait)}, nil
}

func (builder) Name() string { return "the builder's output" }

func (b builder) Read(p []byte) (int, error) {
	n, err := b.File.Read(p)
	if errors.Is(err, io.EOF) && b.wait() != nil {
		return n, fmt.Errorf("the builder failed, so its block is abandoned: %w", b.wait())
	}
	return n, err
}
