package reason

import "google.golang.org/grpc/codes"

// Every reason that there is. docs/reference/errors.md says what each means, and a test holds it to this list.
// The first of each code is its general one, which an error has unless a later one fits.
var (
	InvalidRequest = define("INVALID_REQUEST", codes.InvalidArgument)
	NoEdgeNamed    = define("NO_EDGE_NAMED", codes.InvalidArgument)

	UnknownName = define("UNKNOWN_NAME", codes.NotFound)
	NotLive     = define("NOT_LIVE", codes.NotFound)

	NameInUse = define("NAME_IN_USE", codes.AlreadyExists)
	IDInUse   = define("ID_IN_USE", codes.AlreadyExists)

	Refused           = define("REFUSED", codes.FailedPrecondition)
	IDEnded           = define("ID_ENDED", codes.FailedPrecondition)
	LinkLeft          = define("LINK_LEFT", codes.FailedPrecondition)
	WrongEdge         = define("WRONG_EDGE", codes.FailedPrecondition)
	UnknownEdge       = define("UNKNOWN_EDGE", codes.FailedPrecondition)
	UnknownSubscriber = define("UNKNOWN_SUBSCRIBER", codes.FailedPrecondition)
	ViewerRejected    = define("VIEWER_REJECTED", codes.FailedPrecondition)
	ViewerDiffers     = define("VIEWER_DIFFERS", codes.FailedPrecondition)

	Conflict      = define("CONFLICT", codes.Aborted)
	RevisionMoved = define("REVISION_MOVED", codes.Aborted)
	BatchFailed   = define("BATCH_FAILED", codes.Aborted)

	MaybeLost = define("MAYBE_LOST", codes.DataLoss)

	EventsGone = define("EVENTS_GONE", codes.OutOfRange)

	Overloaded = define("OVERLOADED", codes.ResourceExhausted)
	TooLarge   = define("TOO_LARGE", codes.ResourceExhausted)

	Unavailable = define("UNAVAILABLE", codes.Unavailable)
	Overdue     = define("OVERDUE", codes.Unavailable)
	NotLeader   = define("NOT_LEADER", codes.Unavailable)
	EarlyToken  = define("EARLY_TOKEN", codes.Unavailable)
	JustStarted = define("JUST_STARTED", codes.Unavailable)

	BadToken        = define("BAD_TOKEN", codes.Unauthenticated)
	NeedsAdminToken = define("NEEDS_ADMIN_TOKEN", codes.Unauthenticated)

	NotAllowed = define("NOT_ALLOWED", codes.PermissionDenied)
	WrongRole  = define("WRONG_ROLE", codes.PermissionDenied)

	NotSupported      = define("NOT_SUPPORTED", codes.Unimplemented)
	UpgradeUnfinished = define("UPGRADE_UNFINISHED", codes.Unimplemented)

	TimedOut  = define("TIMED_OUT", codes.DeadlineExceeded)
	Cancelled = define("CANCELLED", codes.Canceled)
	Internal  = define("INTERNAL", codes.Internal)
	Unknown   = define("UNKNOWN", codes.Unknown)
)
