# One lost datagram over a slow way got a gateway denied

Status: fixed.

**Found by** the fault search, when the marks on slow gateways changed the luck of the case `wait-covers-one-call-through-a-very-slow-way`: 1 replay of 100.

**How it showed.** A gateway's only way had a round trip of 2.7 s and lost 5%. It passed on word of the suspect to each accuser once. One of those datagrams was lost, and that accuser's verdict stood for all.

**Cause.** A second call through such a way would take longer than a verdict waits.

**Fix.** A gateway whose own round trip is a second or more sends that word twice, if it has room.
A later replay lost an accuser's first call, and then the suspect's echo. So such a gateway also vouches at once for a neighbor whose echo came while the accusation was on its way.

**Cost.** One more datagram for each accuser. A gateway that dies just after such an echo is denied one trial later. More losses can still deny the living: see [the slow way](k03-one-slow-way-left.md).

**Test.** That case, which failed on its sixth seed, and later on its ninth.
