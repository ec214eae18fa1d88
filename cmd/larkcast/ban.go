package main

import (
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/service/client"
)

type banCommand struct {
	Folder
	Key larkcast.Key  `arg:"" help:"The peer's key, as the peers command prints it."`
	For time.Duration `required:"" placeholder:"TIME" help:"How long, such as 10m. 0 lifts the ban."`
}

func (c *banCommand) Run() error {
	node := client.Unix(c.Data)
	defer node.Close()
	ctx, cancel := patiently(answerPatience)
	defer cancel()
	return node.Ban(ctx, c.Key, c.For)
}
