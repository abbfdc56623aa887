package workload

import (
	"fmt"

	"github.com/kestrel-works/mews/workspace"
)

// The tree has several areas, each meant to be a shard:
//
//	ROOT/area0/hot/    a few names that the editors fight over
//	ROOT/area0/wide/   this area's share of the files that are always written together
//	ROOT/area0/held/   files that only one transaction ever touches
//	ROOT/area0/big     a chunked file, whose content has been used before
//	ROOT/area1/desk/   a board, a log and some notes, which the contenders share; so is area2/work
//	ROOT/area3/shelf/  files that seldom change, so that long tasks can land; so is area6/shelf
const areas = 8

// WideFiles is how many files a wide commit changes, evenly over all the shards.
const WideFiles = 200

// Cuts lists the directories at which to cut shards, for a workload under root.
// One area is cut again, so that its renames and walks cross shards too.
func Cuts(root workspace.Path) []string {
	cuts := []string{string(area(root, 0).Join("hot/d0"))}
	for i := range areas {
		cuts = append(cuts, string(area(root, i)))
	}
	return cuts
}

func area(root workspace.Path, i int) workspace.Path { return root.Join(fmt.Sprint("area", i)) }

func (a *agent) wideDir(i int) workspace.Path { return area(a.config.Root, i%areas).Join("wide") }

func (a *agent) wideFile(i int) workspace.Path { return a.wideDir(i).Join(fmt.Sprint("w", i)) }

func (a *agent) bigFile() workspace.Path {
	return area(a.config.Root, a.rng.IntN(areas/2)*2).Join("big")
}

// hotAreas of the areas are contended: few enough that transactions often meet.
const hotAreas = 4

// hotDir is the name of a directory, which may or may not be there. The name x
// also serves for files, so that kinds change and files stand in the way.
func (a *agent) hotDir() workspace.Path {
	return area(a.config.Root, a.rng.IntN(hotAreas)).Join(pick(a, "hot", "hot", "hot", "hot/d0", "hot/d0", "hot/d1", "hot/x", "hot/d0/d1"))
}

// hotSubdir is a directory to make, move or remove. The areas' own go only seldom.
func (a *agent) hotSubdir() workspace.Path {
	for {
		if dir := a.hotDir(); dir.Name() != "hot" || a.oneIn(10) {
			return dir
		}
	}
}

func (a *agent) hotFile() workspace.Path { return a.hotDir().Join(pick(a, "f0", "f1", "f2", "x")) }

// Links have a name of their own, so that no other call ever has one to follow.
func (a *agent) hotLink() workspace.Path { return a.hotDir().Join(linkName) }

const linkName = "link"

// A desk is never removed. The two lie on either side of most cuts of their areas, and so meet both halves of a split.
func (a *agent) desk() workspace.Path { return a.config.Root.Join(pick(a, "area1/desk", "area2/work")) }

func (a *agent) note() workspace.Path { return a.desk().Join(pick(a, "n0", "n1", "n2")) }

// A drawer has a board and a log too, but comes and goes.
func (a *agent) drawer() workspace.Path { return a.desk().Join(pick(a, "drawer", "drawer", "box")) }

func (a *agent) deskOrDrawer() workspace.Path { return pick(a, a.desk, a.desk, a.desk, a.drawer)() }

func (a *agent) shelf() workspace.Path { return area(a.config.Root, pick(a, 3, 6)).Join("shelf") }

func (a *agent) book() workspace.Path { return a.shelf().Join(fmt.Sprint("b", a.rng.IntN(6))) }
