package client

import (
	"fmt"
	"testing"

	"github.com/kestrel-works/mews/workspace"
)

// BenchmarkStage writes and reads back one file among many staged. The cost should barely grow with them.
func BenchmarkStage(b *testing.B) {
	for _, staged := range []int{100, 90_000} {
		b.Run(fmt.Sprint(staged), func(b *testing.B) {
			tx := new(Client).newTxn(b.Context(), workspace.TxnID{}, 1, 0)
			tx.facts.Learn("src", nil) // so nothing needs a cluster
			names := make([]string, staged)
			write := func(name string) {
				if err := tx.WriteFile(name, []byte("package p"), 0o644); err != nil {
					b.Fatal(err)
				}
			}
			for i := range names {
				names[i] = fmt.Sprintf("src/team%d/pkg%d/file%d.go", i%10, i%1000, i)
				write(names[i])
			}
			for i := 0; b.Loop(); i++ {
				write(names[i%staged])
				if _, err := tx.ReadFile(names[i%staged]); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
