# A dead addressee moved half of its own bundle into another pool

- **Found by** an independent model-run test.
- **Showed:** a controller of `radios` released one of two records of a recalled bundle, and died. Before it expired, a controller of `tools` handed it a bundle with the same label. One radio then went to each pool's standby, in 3 runs of 3.
- **Cause:** an unheard grant is put back in its former pool, with what the owner's node has given back of its lot. `putBack` took all that the owner had released under the label for that.
- **Fix:** a released record goes along only if a push took it out of the same pool, and the owner holds no such record that it has heard of. That needs no new field, and only format 7 has unheard grants.
  The former pool alone would not do: the owner's own bundle may have been handed to it from that pool too.
- **Cost:** none measured.
- **What that left:** a released record still went along if it came from the same pool and was never written, while the rest of its bundle had been.
  From format 8 a record [stores the grant that it came with](../provisional-grants.md), which ends that (`TestADeadAddresseeKeepsAHalfWrittenBundleFromTheSamePoolWhole`).
- **Test:** `TestADeadAddresseeKeepsItsOwnBundleOfTheSameLabelInOnePool`, and the case of this name. The fuzzer in which two pools with one label swapped a record was not run again.
