package httpapi_test

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"testing"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
	"github.com/larkcast/larkcast/internal/service/httpapi"
)

func TestABacklogOfVotesLeavesInFullWrites(t *testing.T) {
	for _, size := range []int{1, 32, 128, larkcast.MaxVoteSize} {
		t.Run(fmt.Sprint(size, " bytes"), func(t *testing.T) {
			t.Parallel()
			nodetest.Virtual(t, func(t *testing.T) {
				_, begin := limited(t)
				var batch httpapi.VoteBatch
				for i := range byte(250) {
					batch.Votes = append(batch.Votes, bytes.Repeat([]byte{i}, size))
				}
				body, err := json.Marshal(batch)
				must(t, err)
				live := begin(request("GET /v1/events/votes?window=true", ""))
				answerOn(t, begin(request("POST /v1/votes/batch", string(body))), http.StatusAccepted)
				votesByChunk(t, live, len(batch.Votes)) // now the node has delivered them all

				counts := votesByChunk(t, begin(request("GET /v1/events/votes?window=true", "")), len(batch.Votes))
				if most := 1 + len(batch.Votes)*(size+100)/(32<<10); len(counts) > most {
					t.Errorf("the writes held %v votes", counts)
				}
			})
		})
	}
}

// votesByChunk reads so many votes from a stream, and returns how many each HTTP chunk held. A chunk is one write.
func votesByChunk(t *testing.T, stream io.Reader, votes int) (counts []int) {
	t.Helper()
	r := bufio.NewReader(stream)
	for line := ""; line != "\r\n"; {
		var err error
		line, err = r.ReadString('\n')
		must(t, err)
	}
	for votes > 0 {
		var length int
		_, err := fmt.Fscanf(r, "%x\n", &length)
		must(t, err)
		chunk := make([]byte, length+len("\r\n"))
		_, err = io.ReadFull(r, chunk)
		must(t, err)
		count := bytes.Count(chunk, []byte("event: vote\n"))
		counts, votes = append(counts, count), votes-count
	}
	return counts
}
