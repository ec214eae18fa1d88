package health

import "fmt"

// Judge is one of the application's judges that can fail.
type Judge struct {
	// Of is "blocks" or "votes".
	Of string
	// Fault returns why it has lately given no verdict, or nil.
	Fault func() error
	// Down, if set, reports whether it has failed for so long that the node is of no use to readers.
	Down func() bool
	// Fails, if set, is the same after a single retry.
	Fails func() bool
}

// judgeNotes returns one note for all judges that fail, or none.
func judgeNotes(judges []Judge) []Note {
	var text string
	for _, j := range judges {
		if err := j.Fault(); err != nil {
			text += fmt.Sprintf("The application's judge of %s fails: %v. ", j.Of, err)
		}
	}
	if text == "" {
		return nil
	}
	return []Note{{"judge_failing", text + "Without a verdict, blocks wait and votes and messages expire."}}
}
