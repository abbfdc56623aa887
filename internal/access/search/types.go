package search

import (
	"cmp"
	"slices"
	"strings"
)

// extensions has some of each of ripgrep's commonest types.
var extensions = map[string]string{
	"c": "c h", "cpp": "cc cpp cxx h hh hpp", "cs": "cs", "css": "css scss", "go": "go", "html": "htm html", "java": "java",
	"js": "cjs js jsx mjs vue", "json": "json", "kotlin": "kt", "log": "log", "md": "md", "php": "php", "po": "po", "py": "py pyi",
	"rst": "rst", "ruby": "rb", "rust": "rs", "sh": "sh", "sql": "sql", "swift": "swift", "toml": "toml", "ts": "ts tsx", "txt": "txt",
	"xml": "xml", "yaml": "yaml yml",
}

var typeAliases = map[string]string{"python": "py", "typescript": "ts", "markdown": "md", "csharp": "cs"}

// extensionsOf returns nil if a type is unknown.
func extensionsOf(types []string) (all []string) {
	for _, name := range types {
		list := extensions[cmp.Or(typeAliases[name], name)]
		if list == "" {
			return nil
		}
		all = append(all, strings.Fields(list)...)
	}
	return all
}

// TypeGlobs matches the usual files of some of ripgrep's types, or is nil if one is unknown.
func TypeGlobs(types []string) []string {
	if own := extensionsOf(types); own != nil {
		return []string{"**/*." + AnyOf(own)}
	}
	return nil
}

// otherTypes is what --type surely leaves out. Each release adds to the types, so a list of what one includes would
// go out of date, and lose matches. But none will make *.go part of Python.
func otherTypes(types []string) []string {
	own := extensionsOf(types)
	if own == nil {
		return nil
	}
	var others []string
	for _, list := range extensions {
		others = append(others, slices.DeleteFunc(strings.Fields(list), func(e string) bool { return slices.Contains(own, e) })...)
	}
	return []string{"**/*." + AnyOf(others)}
}
