# Three regions of two sites: a small fleet that survives the loss of any one region.
cluster: example
regions:
  - name: east
    round_trips: {west: 80ms, europe: 100ms}
    sites:
      - {name: nyc, host: nyc.example.com}
      - {name: bos, host: bos.example.com}
  - name: west
    round_trips: {europe: 150ms}
    sites:
      - {name: sfo, host: sfo.example.com}
      - {name: sea, host: sea.example.com}
  - name: europe
    sites:
      - {name: ams, host: ams.example.com}
      - {name: fra, host: fra.example.com}
