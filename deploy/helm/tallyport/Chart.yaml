apiVersion: v2
name: tallyport
description: A sharded, replicated key-value store where one transaction spans many shards
version: 0.4.0
appVersion: 0.4.0
kubeVersion: ">=1.27.0-0"
