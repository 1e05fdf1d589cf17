/*
 * A model that does nothing is safe too. So each names some states that it must be able to reach,
 * and a search with REACH=<name> must break the assertion `arrived`.
 */

bool arrived;

#ifdef REACH
#define reach(name, condition) arrived = REACH == name && (condition); assert(!arrived)
#else
#define reach(name, condition) skip
#endif
