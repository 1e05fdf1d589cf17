package call

// Hint has an ID, Path or Links, and Rate; perhaps Class, Group, Owner.
const Hint = Ensure + 1
