package content

import (
	"math/rand/v2"
	"strings"
	"sync"
)

// corpus is several megabytes of something like code. As in the real thing, a few
// idioms recur everywhere, and each stretch has a small vocabulary of its own.
var corpus = sync.OnceValue(func() []byte {
	const (
		size         = 8 << 20
		namesInScope = 6
	)
	r := rand.New(rand.NewPCG(1, 2))
	scope := make([]string, namesInScope)
	for i := range scope {
		scope[i] = identifier(r)
	}
	text := make([]byte, 0, size+1024)
	for len(text) < size {
		if r.IntN(5) < 3 {
			scope[r.IntN(len(scope))] = identifier(r)
		}
		for _, c := range []byte(idioms[r.IntN(len(idioms))]) {
			if c == '@' {
				text = append(text, scope[r.IntN(len(scope))]...)
			} else {
				text = append(text, c)
			}
		}
	}
	return text
})

var idioms = []string{
	"}\n\n// @ returns the @ of a @.\nfunc (s *@) @(ctx context.Context) error {\n",
	"\t@, err := s.@(ctx, @)\n\tif err != nil {\n\t\treturn err\n\t}\n",
	"\tfor _, @ := range s.@ {\n\t\t@ = append(@, @)\n\t}\n",
	"\tif len(@) == 0 {\n\t\treturn nil\n\t}\n",
	"\ts.@ = @.@\n",
	"\tdefer @.Close()\n",
	"\t@ := make(map[string]*@)\n",
	"\treturn fmt.Errorf(\"@ has no @: %w\", err)\n",
}

func identifier(r *rand.Rand) string {
	const consonants, vowels = "bcdfghlmnprstvw", "aeiou"
	var b strings.Builder
	for range 2 + r.IntN(4) {
		b.WriteByte(consonants[r.IntN(len(consonants))])
		b.WriteByte(vowels[r.IntN(len(vowels))])
	}
	return b.String()
}
