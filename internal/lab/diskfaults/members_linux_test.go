package diskfaults

import (
	"slices"
	"testing"

	"github.com/larkcast/larkcast/internal/host/datadir"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/network"
)

// memberSteps are the sizes of the lists that are saved in turn. Zero removes the members.
var memberSteps = []int{1, 2, 0, 3}

func changeMembers(dir string) (told []outcome) {
	for _, size := range memberSteps {
		if size == 0 {
			told = append(told, outcomeOf(datadir.RemoveMembers(dir)))
			continue
		}
		members := network.Members{Producers: make([]ident.Key, size), Voters: []ident.Key{}}
		told = append(told, outcomeOf(datadir.SaveMembers(dir, "net", members)))
		if found, err := savedSize(dir); err == nil && !slices.Contains(possibleSizes(told), found) {
			return append(told, wrong)
		}
	}
	return told
}

func savedSize(dir string) (int, error) {
	members, err := datadir.Members(dir, "net")
	if members == nil {
		return 0, err
	}
	return len(members.Producers), err
}

// possibleSizes returns the last list that was saved, and each later one whose outcome is unknown.
func possibleSizes(told []outcome) []int {
	sizes := []int{0}
	for i, o := range told {
		if o == done {
			sizes = nil
		}
		if o != refused {
			sizes = append(sizes, memberSteps[i])
		}
	}
	return sizes
}

func checkMembers(t *testing.T, dir string, told []outcome) {
	found, err := savedSize(dir)
	if err != nil || !slices.Contains(possibleSizes(told), found) {
		t.Errorf("there are %d members: %v", found, err)
	}
}
