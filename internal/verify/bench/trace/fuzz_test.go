package trace

import (
	"encoding/json"
	"testing"
)

// A line is refused, or means something that can be written back and read again.
func FuzzTraceLine(f *testing.F) {
	f.Add([]byte(`{"path":"a/b.go","size":12}`))
	f.Add([]byte(`{"agent":17,"class":"edit","steps":[{"op":"think","ms":1.5},{"op":"edit","path":"a/b.go","size":0},{"op":"walk","path":""}]}`))
	f.Add([]byte(`{"agent":3,"steps":[{"op":"rename","path":"./a/","to":"c"},{"op":"claim","path":"board","row":4}]}`))
	f.Fuzz(func(t *testing.T, line []byte) {
		if file, err := parseFile(line); err == nil {
			written, _ := json.Marshal(file)
			if again, err := parseFile(written); err != nil || again != file {
				t.Fatalf("%s is read as %v, %v", written, again, err)
			}
		}
		if _, task, err := parseTask(line); err == nil {
			written, _ := json.Marshal(formatTask(0, task))
			if _, again, err := parseTask(written); err != nil || len(again.Steps) != len(task.Steps) {
				t.Fatalf("%s is read as %v, %v", written, again, err)
			}
		}
	})
}
