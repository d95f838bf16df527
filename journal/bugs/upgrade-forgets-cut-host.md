# An upgrade from 0.4.0 forgets a host that is cut off

- **Found by** an independent model-run test, as a lead.
- **Showed:** a host was cut from its node, and the fleet was upgraded. From 15 s on, answers lacked it with no flag.
- **Cause:** 0.4.0 saves no hosts, and itself forgets one after 15 s of silence. The new node has nothing to learn the name from.
- **Not fixed:** it cannot be known. The only safe flag would be on every site of the fleet until an operator ended it at each. The changelog's upgrade steps say how to check, and the manual's assumptions have it.
