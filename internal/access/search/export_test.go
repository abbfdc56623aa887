package search

import "github.com/kestrel-works/mews/client"

// Extensions is for comparing with ripgrep's own list.
var Extensions = extensions

// QueryOf is what the servers are asked for a run of a grep.
func QueryOf(args []string, locale string) (client.Query, error) {
	getenv := func(name string) string { return map[string]string{"LC_ALL": locale}[name] }
	p, err := planners[args[0]](invocation{name: args[0], args: args[1:], getenv: getenv})
	if err != nil {
		return client.Query{}, err
	}
	return p.queries(root{})[0], nil
}
