# One unread reply locks everybody out of a node

- **Class:** crash or hang
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestAReplyOfAnySizeLeavesRoomForOthers` and `TestAnAdminHasRoomThoughItsOwnAgentsHaveTakenTheirShare` in `internal/service/admission`, `TestRevokingATokenDropsItsUnreadReplies` in `internal/service/guard`
- **Format or protocol:** unchanged

**How it showed.** A narrow token searched 240 MiB that matched throughout, and did not read the reply. The node then refused every call for over an hour, the admin's `revoke` among them.

**Cause.** Only the first 32 MiB of a reply had to fit. The rest was charged without asking, which took the node's free room below zero.

**Fix.** A reply must fit in its identity's share, up to 157 MiB, and no charge goes beyond that share, so a third of the room is always left. An admin's calls of the Admin service have room of their own. A connection that holds an unread reply for a token that has lapsed is closed.

**Cost.** Large replies are more often refused as `overloaded`, and tried again. Not measured.
