package api

import (
	"errors"
	"strings"
	"testing"

	"github.com/kestrel-works/mews/workspace"
)

func TestAPatternThatWouldTakeSecondsToCompileIsRefused(t *testing.T) {
	for _, q := range []*Query{
		{Pattern: strings.Repeat("[B-\U0001E942]", 20), IgnoreCase: true},
		{Pattern: "(?mi)[" + strings.Repeat(`B-\x{1E942}`, 20) + "]"},
		{Pattern: "(?i)" + strings.Repeat(`[\\x{1F600}-\x{1E942}]`, 20)},
		{Pattern: "(?i)" + strings.Repeat(`[\--\x{1E942}]`, 20)},
		{Pattern: "[" + strings.Repeat(`\pL`, 1000) + "]"},
	} {
		if _, err := q.Compile(); !errors.Is(err, workspace.TooLarge) {
			t.Errorf("%.30q: %v", q.Pattern, err)
		}
	}
	for _, q := range []*Query{
		{Pattern: strings.Repeat(`[a-z0-9_-]+[^\x00-\x7f]`, 300), IgnoreCase: true},
		{Pattern: strings.Repeat(`[\x{80}-\x{10FFFF}]`, 4) + strings.Repeat(`[一-鿿]\p{Han}`, 15), IgnoreCase: true},
		{Pattern: "[" + strings.Repeat(`\x{1F600}-\x{1F64F}`, 100) + "]", IgnoreCase: true},
		{Pattern: strings.Repeat("[B-\U0001E942]", 20)},
		{Pattern: strings.Repeat("[B-\U0001E942]", 20), IgnoreCase: true, Fixed: true},
	} {
		if _, err := q.Compile(); err != nil {
			t.Errorf("%.30q: %v", q.Pattern, err)
		}
	}
}
