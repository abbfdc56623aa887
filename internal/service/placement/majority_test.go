package placement

import (
	"fmt"
	"strings"
	"testing"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/service/directory"
	"github.com/kestrel-works/mews/internal/service/peerpb"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
)

// Each letter is a node, of which the first three are the shard's: it has its replica, is empty, is down or is lost.
func TestStatusAdvisesOnAShardWithoutAMajority(t *testing.T) {
	for nodes, want := range map[string]string{"rrreee": "", "rreeee": "", "rrdeee": "", "rddeee": "Bring back n2, n3", "reeeee": "restore a backup", "rlleee": "restore a backup", "rdd": "Bring back n2, n3"} {
		shard := &statepb.Descriptor{Id: 1, Span: statepb.FromSpan(keys.Tree)}
		var members []*statepb.Member
		said := make([]*peerpb.Description, len(nodes))
		for i, state := range nodes {
			m := &statepb.Member{Id: statepb.NodeID(i + 1), Name: fmt.Sprint("n", i+1), Zone: fmt.Sprint(i % 3), Lost: state == 'l'}
			if members = append(members, m); i < 3 {
				shard.Voters = append(shard.Voters, statepb.NewReplicaID(m.Id))
			}
			switch state {
			case 'r':
				said[i] = &peerpb.Description{Replicas: []*peerpb.ReplicaStatus{{Shard: shard}}}
			case 'e':
				said[i] = &peerpb.Description{}
			}
		}
		advice := strings.Join(Survey(&api.Settings{Replicas: 3}, members, said, []*directory.Route{{Shard: shard, Span: keys.Tree}}).Advice(), "")
		if !strings.Contains(advice, want) || want == "" && advice != "" {
			t.Errorf("%s: the advice is %q", nodes, advice)
		}
	}
}
