# Two drivers and ten workers. See docs/operations/deployment.md.
# The claim "shared" must exist, with the access mode ReadWriteMany, and user 10001 must be able to write to it.
# Nodes find the driver through the storage directory, so no Service is needed.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: partita-driver
spec:
  replicas: 2
  selector:
    matchLabels: {app: partita-driver}
  template:
    metadata:
      labels: {app: partita-driver}
    spec:
      securityContext: {runAsNonRoot: true}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: partita-driver}
      containers:
        - name: driver
          image: partita
          args: [driver, --storage, /shared/partita, --listen, "0.0.0.0:7420", --advertise, $(POD_IP)]
          env:
            - name: POD_IP
              valueFrom:
                fieldRef: {fieldPath: status.podIP}
          ports:
            - containerPort: 7420
          resources:
            requests: {cpu: "4", memory: 8Gi}
          volumeMounts:
            - {name: shared, mountPath: /shared}
      volumes:
        - name: shared
          persistentVolumeClaim: {claimName: shared}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: partita-worker
spec:
  replicas: 10
  selector:
    matchLabels: {app: partita-worker}
  template:
    metadata:
      labels: {app: partita-worker}
    spec:
      securityContext: {runAsNonRoot: true}
      # On SIGTERM the worker commits the finished part of its tasks, and exits within 10 s.
      terminationGracePeriodSeconds: 15
      containers:
        - name: worker
          image: partita
          args: [worker, --storage, /shared/partita, --spill-directory, /spill]
          # The worker derives its slots and task memory from these limits.
          resources:
            limits: {cpu: "16", memory: 64Gi}
          volumeMounts:
            - {name: shared, mountPath: /shared}
            - {name: spill, mountPath: /spill}
      volumes:
        - name: shared
          persistentVolumeClaim: {claimName: shared}
        - name: spill
          emptyDir: {}
