package mount

import (
	"errors"
	"os"
	"regexp"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// The kernel lets only the user who mounted enter, unless Options.AllowOther is set. The tree has no owners,
// so whoever may enter has the owner's rights to everything, whatever their user is here or in a container.

// owner is whom every entry is shown to belong to.
var owner = fuse.Owner{Uid: uint32(os.Getuid()), Gid: uint32(os.Getgid())}

// asOwner answers access(2) as it would for the user who mounted. Otherwise "test -w" would deny to others what an open grants them.
type asOwner struct{ fuse.RawFileSystem }

func (o asOwner) Access(cancel <-chan struct{}, in *fuse.AccessIn) fuse.Status {
	in.Uid = owner.Uid
	return o.RawFileSystem.Access(cancel, in)
}

var allowsOther = regexp.MustCompile(`(?m)^\s*user_allow_other\s*(#.*)?$`)

// checkAllowOther is for a mount that has failed, and says if that is because fusermount refuses the option.
func (o Options) checkAllowOther() error {
	if conf, _ := os.ReadFile("/etc/fuse.conf"); !o.AllowOther || os.Geteuid() == 0 || allowsOther.Match(conf) {
		return nil
	}
	return errors.New(`cannot mount with --allow-other: only root may, until an administrator adds the line "user_allow_other" to /etc/fuse.conf`)
}
