// This file keeps the experiments out of the product's module. README.md says at which commit each one builds.
module example.com/kestrel/experiments

go 1.26.0
